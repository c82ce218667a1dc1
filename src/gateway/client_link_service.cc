#include "gateway/client_link_service.h"

#include "executor/capacity.h"
#include "executor/message_types.h"
#include "executor/query.pb.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::string_view kAllocatorKey = "client link";
constexpr std::chrono::milliseconds kReportTimeout{500};

std::string serialize_traffic(const TrafficByUser& users) {
  query_wire::TrafficReport report;
  for (const auto& [name, traffic] : users) {
    query_wire::TrafficReport::User& user = *report.add_users();
    user.set_name(name);
    user.set_bytes_per_second(traffic.bytes_per_second);
    user.set_backlogged_count(traffic.backlogged_count);
    user.set_round_trip_microseconds(traffic.round_trip_time.count());
    user.set_queueing_microseconds(traffic.queueing_delay.count());
    user.set_has_retransmitted(traffic.has_retransmitted);
  }
  return report.SerializeAsString();
}

}  // namespace

ClientLinkService::ClientLinkService(NodeContext& context)
    : context_(context), timer_(context.loop) {
  context.rpc.set_handler(kReportTraffic,
                          [this](const IncomingMessage& request, const Rpc::Responder& respond) {
                            respond(serve_traffic_report(request));
                          });
}

void ClientLinkService::start_ticks() {
  timer_.run_every(kTrafficReportInterval, [this] { handle_tick(); });
}

std::optional<double> ClientLinkService::find_measured_rate(const std::string& user_name) const {
  const std::scoped_lock lock(mutex_);
  return bottlenecks_.find_measured_rate(user_name);
}

ClientLinkState ClientLinkService::get_link_state(const std::string& user_name) const {
  const std::scoped_lock lock(mutex_);
  return bottlenecks_.get_link_state(user_name);
}

ResultCompression ClientLinkService::select_compression(const std::string& user_name,
                                                        CompressionOffer offer,
                                                        bool is_client_local) const {
  return {offer.codec, offer.is_forced
                           ? CompressionEffort::high
                           : select_compression_effort(get_link_state(user_name), is_client_local)};
}

void ClientLinkService::handle_tick() {
  allocator_.update_limits(Clock::now());
  const TrafficSample sample = sample_traffic();
  record_measured_rates(sample);
  if (has_limits_ || std::ranges::any_of(sample.users, [](const auto& entry) {
        return entry.second.backlogged_count > 0;
      })) {
    context_.rpc.call(
        find_responsible_gateway(context_.membership, kAllocatorKey, context_.self.id),
        {kReportTraffic, serialize_traffic(sample.users)}, kReportTimeout,
        std::bind_front(&ClientLinkService::apply_limits, this));
  }
}

ClientLinkService::TrafficSample ClientLinkService::sample_traffic() {
  const Clock::time_point now = Clock::now();
  const std::chrono::duration<double> interval = now - std::exchange(sample_time_, now);
  TrafficSample traffic;
  context_.http_server.visit_connections([&](const std::string& user_name, TcpFlow& flow) {
    const TcpSample sample = flow.take_sample();
    if (sample.acknowledged_bytes == 0 && !sample.has_unsent_bytes) {
      return;
    }
    const double bytes_per_second =
        static_cast<double>(sample.acknowledged_bytes) / interval.count();
    traffic.link_samples_by_user[user_name].add_connection(sample, interval);
    traffic.users[user_name].add_traffic(
        sample.has_unsent_bytes && !sample.is_receiver_limited
            ? UserTraffic{bytes_per_second, /*backlogged_count=*/1, sample.round_trip_time,
                          sample.queueing_delay, sample.has_retransmitted}
            : UserTraffic{bytes_per_second});
  });
  return traffic;
}

void ClientLinkService::record_measured_rates(const TrafficSample& sample) {
  const std::scoped_lock lock(mutex_);
  bottlenecks_.record_samples(sample.link_samples_by_user);
}

void ClientLinkService::apply_limits(const Result<IncomingMessage>& response) {
  const query_wire::ConnectionLimits message =
      response.and_then(parse_header<query_wire::ConnectionLimits>)
          .value_or(query_wire::ConnectionLimits());
  const auto& limits = message.bytes_per_second_by_user();
  has_limits_ = !limits.empty();
  context_.http_server.visit_connections([&](const std::string& user_name, TcpFlow& flow) {
    const auto limit = limits.find(user_name);
    flow.set_max_rate(limit == limits.end() ? std::nullopt : std::optional(limit->second));
  });
}

Result<RpcResponse> ClientLinkService::serve_traffic_report(const IncomingMessage& message) {
  NEARCUT_ASSIGN_OR_RETURN(const auto report, parse_header<query_wire::TrafficReport>(message));
  TrafficByUser users;
  query_wire::ConnectionLimits response;
  for (const query_wire::TrafficReport::User& user : report.users()) {
    users[user.name()] = {user.bytes_per_second(), user.backlogged_count(),
                          std::chrono::microseconds(user.round_trip_microseconds()),
                          std::chrono::microseconds(user.queueing_microseconds()),
                          user.has_retransmitted()};
    if (const auto limit = allocator_.find_connection_limit(user.name())) {
      (*response.mutable_bytes_per_second_by_user())[user.name()] = *limit;
    }
  }
  allocator_.record_traffic(message.sender, std::move(users), Clock::now());
  return RpcResponse{response.SerializeAsString()};
}

}  // namespace nearcut
