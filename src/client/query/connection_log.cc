#include "client/query/connection_log.h"

#include "result/statistics.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxReasonCount = 16;

}  // namespace

void ConnectionLog::add_response(const QueryTry& query_try) {
  transferred_bytes_ += query_try.get_transferred_bytes();
  if (const std::string& text = query_try.get_statistics_text(); !text.empty()) {
    add_statistics(statistics_, Json::parse(text));
  }
}

void ConnectionLog::add_reconnection(std::string_view cause, const std::string& message) {
  ++reconnect_count_;
  add_statistics(counts_by_cause_[std::string(cause)], 1);
  if (latest_reasons_.size() == kMaxReasonCount) {
    latest_reasons_.erase(latest_reasons_.begin());
  }
  latest_reasons_.push_back(fmt::format("{}: {}", cause, message));
}

Json ConnectionLog::get_statistics() const {
  Json statistics = statistics_;
  statistics["transferred_bytes"] = transferred_bytes_;
  statistics["reconnect_count"] = reconnect_count_;
  statistics["reconnect_counts_by_cause"] = counts_by_cause_;
  statistics["reconnect_reasons"] = latest_reasons_;
  return statistics;
}

}  // namespace nearcut
