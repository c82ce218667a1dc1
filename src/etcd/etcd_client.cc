#include "etcd/etcd_client.h"

#include <charconv>
#include <map>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "base/base64.h"
#include "etcd/member_admission.h"
#include "etcd/read_comparison.h"

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

/// Applies to a try at the end of a call's timeout.
constexpr milliseconds kMinTryTimeout{50};
/// Bounds the memory of the TLS connections.
constexpr int kMaxRunningTryCount = 8;
/// Longer than the interval of the members' progress notifications.
constexpr milliseconds kWatchStallTimeout{5000};
constexpr int kMaxPageKeyCount = 2048;
constexpr std::string_view kNoSlotMessage = "earlier requests to etcd are still waiting";

/// Counts the consecutive timeouts from each source host to each member, so that comparisons of
/// reads do not occupy all request slots while they wait for an unreachable member.
class TimeoutHistory {
 public:
  void record_try(const std::string& source_host, const std::string& endpoint, bool has_timed_out) {
    const std::scoped_lock lock(mutex_);
    if (!has_timed_out) {
      routes_.erase({source_host, endpoint});
      return;
    }
    Route& route = routes_[{source_host, endpoint}];
    route.timeout_count = std::min(route.timeout_count + 1, kUnreachableTimeoutCount);
    route.next_probe_time = Clock::now() + kProbeInterval;
  }

  bool has_last_try_timed_out(const std::string& source_host, const std::string& endpoint) {
    const std::scoped_lock lock(mutex_);
    return routes_.contains({source_host, endpoint});
  }

  /// Admits one comparison per kProbeInterval with an unreachable member, and all with others.
  bool admit_comparison(const std::string& source_host, const std::string& endpoint) {
    const std::scoped_lock lock(mutex_);
    const auto entry = routes_.find({source_host, endpoint});
    if (entry == routes_.end() || entry->second.timeout_count < kUnreachableTimeoutCount) {
      return true;
    }
    if (Clock::now() < entry->second.next_probe_time) {
      return false;
    }
    entry->second.next_probe_time = Clock::now() + kProbeInterval;
    return true;
  }

 private:
  static constexpr int kUnreachableTimeoutCount = 3;
  static constexpr milliseconds kProbeInterval{2000};

  struct Route {
    int timeout_count = 0;
    Clock::time_point next_probe_time;
  };

  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, Route> routes_;
};

/// All clients of a process share the history.
TimeoutHistory& get_timeout_history() {
  static TimeoutHistory history;
  return history;
}

/// The gateway omits zeros and writes 64-bit integers as strings.
std::int64_t get_integer(const Json& object, const char* key) {
  const std::string text = object.value(key, "0");
  std::int64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

const Json& get_member(const Json& object, const char* key) {
  static const Json kEmptyObject = Json::object();
  const auto member = object.find(key);
  return member == object.end() ? kEmptyObject : *member;
}

std::int64_t get_revision(const Json& response) {
  return get_integer(get_member(response, "header"), "revision");
}

Result<KeyValue> parse_key_value(const Json& object) {
  KeyValue entry{.mod_revision = get_integer(object, "mod_revision"),
                 .lease_id = get_integer(object, "lease")};
  NEARCUT_ASSIGN_OR_RETURN(entry.key, decode_base64(object.value("key", "")));
  NEARCUT_ASSIGN_OR_RETURN(entry.value, decode_base64(object.value("value", "")));
  return entry;
}

Result<RangeResult> parse_range(const Json& response) {
  RangeResult result{.key_count = get_integer(response, "count"),
                     .revision = get_revision(response)};
  for (const Json& object : get_member(response, "kvs")) {
    NEARCUT_ASSIGN_OR_RETURN(result.entries.emplace_back(), parse_key_value(object));
  }
  return result;
}

Json select_key(std::string_view key) { return {{"key", encode_base64(key)}}; }

/// Keys are text, so the last byte of `prefix` can be incremented. etcd takes a zero byte at both
/// ends to mean all keys.
Json select_prefix(std::string_view prefix) {
  const std::string begin = prefix.empty() ? std::string(1, '\0') : std::string(prefix);
  std::string end = begin;
  end.back() += prefix.empty() ? 0 : 1;
  return {{"key", encode_base64(begin)}, {"range_end", encode_base64(end)}};
}

/// Streaming methods wrap each response in "result" or "error".
Result<Json> parse_response(int http_status, std::string_view body) {
  Result<Json> response = parse_json(body, "the response of etcd");
  if (http_status == 200 && response && response->is_object() && !response->contains("error")) {
    return std::move(response->contains("result") ? response->at("result") : *response);
  }
  if (body.find("database space exceeded") != std::string_view::npos) {
    return make_error(ErrorCode::failed_precondition, "{}", kNoSpaceMessage);
  }
  const Error error = parse_error_body(http_status, body);
  return make_error(error.code == ErrorCode::internal ? ErrorCode::unavailable : error.code,
                    "etcd answered with {}", error.message);
}

Result<std::vector<WatchEvent>> parse_watch_response(std::string_view line) {
  NEARCUT_ASSIGN_OR_RETURN(const Json response, parse_response(200, line));
  if (response.value("canceled", false)) {
    return make_error(ErrorCode::unavailable, "etcd cancelled the watch: compact_revision={}",
                      get_integer(response, "compact_revision"));
  }
  std::vector<WatchEvent> events;
  for (const Json& event : get_member(response, "events")) {
    NEARCUT_ASSIGN_OR_RETURN(KeyValue entry, parse_key_value(get_member(event, "kv")));
    events.push_back({std::move(entry), event.value("type", "PUT") == "DELETE"});
  }
  return events;
}

HttpRequest make_request(const std::string& endpoint, std::string_view method,
                         const std::string& body, milliseconds timeout) {
  // With this header a member without a leader fails the call at once.
  return {.method = "POST",
          .url = fmt::format("{}/v3/{}", endpoint, method),
          .headers = {{"Grpc-Metadata-Hasleader", "true"}},
          .body = as_byte_span(body),
          .connect_timeout = timeout,
          .stall_timeout = timeout};
}

}  // namespace

EtcdClient::EtcdClient(EtcdOptions options)
    : options_(std::move(options)),
      http_client_(options_.tls, options_.source_host),
      endpoint_index_(std::random_device()() % options_.endpoints.size()) {}

Result<std::optional<KeyValue>> EtcdClient::get_key(std::string_view key,
                                                    std::optional<milliseconds> timeout) {
  NEARCUT_ASSIGN_OR_RETURN(RangeResult range,
                           call_method("kv/range", select_key(key), timeout).and_then(parse_range));
  return range.entries.empty() ? std::nullopt : std::optional(std::move(range.entries.front()));
}

Result<RangeResult> EtcdClient::get_prefix(std::string_view prefix, const RangeOptions& options) {
  Json request = select_prefix(prefix);
  request["keys_only"] = options.is_keys_only;
  request["min_mod_revision"] = std::to_string(options.min_mod_revision);
  request["limit"] = kMaxPageKeyCount;
  if (options.revision != 0) {
    request["revision"] = std::to_string(options.revision);
  }
  NEARCUT_ASSIGN_OR_RETURN(Json response, read_page(request, options.timeout));
  NEARCUT_ASSIGN_OR_RETURN(RangeResult result, parse_range(response));
  result.revision = options.revision != 0 ? options.revision : result.revision;
  request["revision"] = std::to_string(result.revision);
  const auto pass_page = [&] {
    if (options.on_page) {
      options.on_page(std::exchange(result.entries, {}));
    }
  };
  while (response.value("more", false) && !result.entries.empty()) {
    request["key"] = encode_base64(result.entries.back().key + '\0');
    pass_page();
    NEARCUT_ASSIGN_OR_RETURN(response, read_page(request, options.timeout));
    NEARCUT_ASSIGN_OR_RETURN(RangeResult page, parse_range(response));
    std::ranges::move(page.entries, std::back_inserter(result.entries));
  }
  pass_page();
  return result;
}

/// Lowers the limit of `request` until the page fits: before etcd 3.4.17, the gateway refuses a
/// response of more than 4 MiB.
Result<Json> EtcdClient::read_page(Json& request, std::optional<milliseconds> timeout) {
  while (true) {
    Result<Json> response = call_method("kv/range", request, timeout);
    if (!response && response.error().code == ErrorCode::invalid_argument &&
        request.contains("revision")) {
      return make_error(ErrorCode::unavailable, "etcd no longer has the first page's revision: {}",
                        response.error().message);
    }
    const int key_limit = request["limit"];
    if (response || response.error().code != ErrorCode::resource_exhausted || key_limit == 1) {
      return response;
    }
    request["limit"] = std::max(1, key_limit / 4);
  }
}

Status EtcdClient::put_key(std::string key, std::string value, std::int64_t lease_id) {
  return commit_transaction({.puts = {{std::move(key), std::move(value), lease_id}}})
      .map([](const TransactionResult&) {});
}

Status EtcdClient::delete_key(std::string key) {
  return commit_transaction({.deleted_keys = {std::move(key)}}).map([](const TransactionResult&) {
  });
}

Result<TransactionResult> EtcdClient::commit_transaction(Transaction transaction) {
  if (fence_) {
    NEARCUT_RETURN_IF_ERROR(fence_(transaction));
  }
  Json request = Json::object();
  if (!transaction.required_key.empty()) {
    request["compare"].push_back({{"key", encode_base64(transaction.required_key)},
                                  {"target", "MOD"},
                                  {"result", "GREATER"},
                                  {"mod_revision", "0"}});
    request["failure"].emplace_back()["request_range"] = select_key(transaction.required_key);
  }
  for (const auto& [key, mod_revision] : transaction.conditions) {
    request["compare"].push_back({{"key", encode_base64(key)},
                                  {"target", "MOD"},
                                  {"mod_revision", std::to_string(mod_revision)}});
  }
  Json& writes = request["success"] = Json::array();
  for (const std::string& key : transaction.deleted_keys) {
    writes.emplace_back()["request_delete_range"] = select_key(key);
  }
  for (const std::string& prefix : transaction.deleted_prefixes) {
    writes.emplace_back()["request_delete_range"] = select_prefix(prefix);
  }
  for (const auto& [key, value, lease_id] : transaction.puts) {
    writes.emplace_back()["request_put"] = {{"key", encode_base64(key)},
                                            {"value", encode_base64(value)},
                                            {"lease", std::to_string(lease_id)}};
  }
  NEARCUT_ASSIGN_OR_RETURN(const Json response, call_method("kv/txn", request));
  for (const Json& operation : get_member(response, "responses")) {
    if (operation.contains("response_range") && !operation["response_range"].contains("kvs")) {
      return make_error(ErrorCode::unavailable,
                        "etcd does not hold the catalog that this node knows: the key '{}' is "
                        "absent; see `nearcut cluster status`",
                        transaction.required_key);
    }
  }
  return TransactionResult{response.value("succeeded", false), get_revision(response)};
}

Result<std::int64_t> EtcdClient::grant_lease(std::chrono::seconds time_to_live) {
  NEARCUT_ASSIGN_OR_RETURN(const Json response,
                           call_method("lease/grant", {{"TTL", time_to_live.count()}}));
  return get_integer(response, "ID");
}

Status EtcdClient::renew_lease(std::int64_t lease_id) {
  NEARCUT_ASSIGN_OR_RETURN(const Json response,
                           call_method("lease/keepalive", {{"ID", std::to_string(lease_id)}}));
  if (get_integer(response, "TTL") <= 0) {
    return make_error(ErrorCode::not_found, "the etcd lease {:x} has expired", lease_id);
  }
  return {};
}

Status EtcdClient::revoke_lease(std::int64_t lease_id, std::optional<milliseconds> timeout) {
  return call_method("lease/revoke", {{"ID", std::to_string(lease_id)}}, timeout)
      .map([](const Json&) {});
}

Error EtcdClient::watch_prefix(std::string_view prefix, std::int64_t start_revision,
                               const std::function<void(std::vector<WatchEvent>)>& on_events,
                               const std::function<bool()>& is_cancelled) {
  Json watch = select_prefix(prefix);
  watch["start_revision"] = std::to_string(start_revision);
  watch["progress_notify"] = true;
  const std::string body = format_json({{"create_request", watch}});
  const std::size_t index = endpoint_index_;
  HttpRequest request = make_request(options_.endpoints[index], "watch", body, kWatchStallTimeout);
  request.is_cancelled = [&] { return is_stopped_ || is_cancelled(); };
  std::string text;
  bool is_first_response = true;
  request.on_body = [&](ByteSpan bytes) -> Status {
    text += as_string_view(bytes);
    for (std::size_t end = text.find('\n'); end != std::string::npos; end = text.find('\n')) {
      NEARCUT_ASSIGN_OR_RETURN(auto events, parse_watch_response({text.data(), end}));
      text.erase(0, end + 1);
      if (std::exchange(is_first_response, false) || !events.empty()) {
        const bool is_established = events.empty();
        on_events(std::move(events));
        // A read in `on_events` may have found that this member is corrupt.
        if (is_established && endpoint_index_ != index) {
          return make_error(ErrorCode::unavailable, "reads have moved to another etcd member");
        }
      }
    }
    return {};
  };
  const Status status = http_client_.send_request(request).and_then(check_response);
  const Error error =
      status ? Error{ErrorCode::unavailable, "etcd ended the watch"} : status.error();
  if (error.code != ErrorCode::cancelled) {
    skip_endpoint(index);
  }
  return error;
}

Result<Json> EtcdClient::call_method(std::string_view method, const Json& request,
                                     std::optional<milliseconds> timeout) {
  const milliseconds total_timeout = timeout.value_or(options_.timeout);
  const Clock::time_point deadline = Clock::now() + total_timeout;
  if (forwarder_) {
    if (std::optional<Result<Json>> response = forwarder_(method, request, total_timeout)) {
      return *std::move(response);
    }
  }
  milliseconds comparison_timeout{};
  const auto call_compared_member = [&](std::size_t index, std::string_view name,
                                        const Json& body) -> Result<Json> {
    const std::string& endpoint = options_.endpoints[index];
    if (!get_timeout_history().admit_comparison(options_.source_host, endpoint)) {
      return make_error(ErrorCode::unavailable, "the etcd member {} is unreachable", endpoint);
    }
    return call_member(endpoint, name, body, comparison_timeout);
  };
  ReadComparison comparison(request, options_.endpoints.size(), call_compared_member);
  for (std::size_t try_count = 1;; ++try_count) {
    if (try_count < options_.endpoints.size()) {
      skip_silent_endpoints();
    }
    const Clock::time_point start_time = Clock::now();
    const std::size_t index = endpoint_index_;
    const auto remaining_time = std::chrono::ceil<milliseconds>(deadline - start_time);
    const milliseconds try_timeout = retry_policy_.get_try_timeout(method == "kv/range");
    Result<Json> response = call_member(options_.endpoints[index], method, request,
                                        std::clamp(remaining_time, kMinTryTimeout, try_timeout));
    const auto service_time = std::chrono::ceil<milliseconds>(Clock::now() - start_time);
    if (response) {
      retry_policy_.record_response(service_time);
    }
    if (response && method == "kv/range") {
      // A large page takes about as long at each member.
      comparison_timeout = try_timeout + 2 * service_time;
      std::size_t next_index = index;
      response = comparison.confirm_response(next_index, *std::move(response));
      std::size_t expected_index = index;
      endpoint_index_.compare_exchange_strong(expected_index, next_index);
    }
    // A stop also ends a comparison.
    if (is_stopped_ && (!response || method == "kv/range")) {
      return make_error(ErrorCode::unavailable, "this node is stopping");
    }
    if (response || response.error().code != ErrorCode::unavailable) {
      return response;
    }
    if (response.error().message != kNoSlotMessage && skip_endpoint(index)) {
      retry_policy_.record_failure(/*has_timed_out=*/service_time >= try_timeout);
    }
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::unavailable, "the catalog (etcd) was unavailable for {} ms: {}",
                        total_timeout.count(), response.error().message);
    }
    std::this_thread::sleep_until(
        std::min(Clock::now() + retry_policy_.draw_retry_delay(try_count), deadline));
  }
}

Result<Json> EtcdClient::call_member(const std::string& endpoint, std::string_view method,
                                     const Json& request, milliseconds timeout) {
  const std::string body = format_json(request);
  HttpRequest http_request = make_request(endpoint, method, body, timeout);
  http_request.is_cancelled = [this] { return is_stopped_.load(); };
  const Clock::time_point start_time = Clock::now();
  const Result<HttpResponse> response = send_within_limit(http_request);
  if (response || response.error().message != kNoSlotMessage) {
    // A refused connection delays no read.
    get_timeout_history().record_try(options_.source_host, endpoint,
                                     !response && Clock::now() - start_time >= timeout / 2);
  }
  if (const std::lock_guard lock(mutex_);
      response && response->status != 200 &&
      response->body.find(kMemberWaitingMessage) != std::string::npos) {
    waiting_endpoints_.insert(endpoint);
  } else if (!response || response->status != 200 || method != kReportWriteMethod) {
    waiting_endpoints_.erase(endpoint);
  }
  if (!response) {
    return make_error(ErrorCode::unavailable, "{}", response.error().message);
  }
  return parse_response(response->status, response->body);
}

std::set<std::string> EtcdClient::list_waiting_endpoints() {
  const std::lock_guard lock(mutex_);
  return waiting_endpoints_;
}

Result<HttpResponse> EtcdClient::send_within_limit(const HttpRequest& request) {
  std::unique_lock lock(mutex_);
  if (!try_finished_.wait_for(lock, request.stall_timeout,
                              [this] { return running_try_count_ < kMaxRunningTryCount; })) {
    return make_error(ErrorCode::unavailable, "{}", kNoSlotMessage);
  }
  ++running_try_count_;
  lock.unlock();
  Result<HttpResponse> response = http_client_.send_request(request);
  lock.lock();
  --running_try_count_;
  try_finished_.notify_one();
  return response;
}

/// Spares this client the timeout with which another one of the process has found a silent member.
void EtcdClient::skip_silent_endpoints() {
  std::size_t first_index = endpoint_index_;
  for (std::size_t offset = 0; offset < options_.endpoints.size(); ++offset) {
    const std::size_t index = (first_index + offset) % options_.endpoints.size();
    if (!get_timeout_history().has_last_try_timed_out(options_.source_host,
                                                      options_.endpoints[index])) {
      endpoint_index_.compare_exchange_strong(first_index, index);
      return;
    }
  }
}

/// Returns false if a concurrent call has skipped the member already.
bool EtcdClient::skip_endpoint(std::size_t failed_index) {
  return endpoint_index_.compare_exchange_strong(failed_index,
                                                 (failed_index + 1) % options_.endpoints.size());
}

}  // namespace nearcut
