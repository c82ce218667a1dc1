#include "gateway/usage_route.h"

#include <nlohmann/json.hpp>

#include "catalog/records/stored_bytes.h"
#include "catalog/records/users.h"
#include "catalog/replication/catalog_lease.h"
#include "grid/calendar.h"

namespace nearcut {
namespace {

constexpr std::size_t kRowTextBytes = 256;

struct UsageSources {
  NodeContext& node;
  UsageMeter& meter;
  const DataCatalog& catalog;
};

struct ReportRow {
  UsageRow usage;
  std::uint64_t stored_bytes = 0;
  std::uint64_t retained_bytes = 0;
};

/// Returns the first or the last month of a year or a month, as "YYYY-MM".
Result<std::string> parse_month(std::string_view text, bool is_last) {
  if (text.empty()) {
    return is_last ? "9999-12" : "0000-01";
  }
  const Result<TimePeriod> period = parse_time_period(Calendar::standard, text);
  if (!period || period->exclusive_max - period->inclusive_min < 28 * kSecondsPerDay) {
    return make_error(ErrorCode::invalid_argument,
                      "time has the bound '{:.80}'; usage is kept by month, so expected a year or "
                      "a month, as in 2027-01 or 2026-07:2027",
                      text);
  }
  const DateTime date =
      to_date_time(Calendar::standard, is_last ? period->exclusive_max - 1 : period->inclusive_min);
  return fmt::format("{:04}-{:02}", date.year, date.month);
}

Result<UsageSelection> read_selection(const NodeContext& node, const HttpExchange& exchange) {
  UsageSelection selection;
  const std::string group(exchange.find_query_parameter("by").value_or("user"));
  if (group != "user" && group != "dataset") {
    return make_error(ErrorCode::invalid_argument, "by='{:.80}'; valid values: user, dataset",
                      group);
  }
  selection.set_is_by_dataset(group == "dataset");
  const std::string time(exchange.find_query_parameter("time").value_or(""));
  const std::size_t separator = time.find(':');
  NEARCUT_ASSIGN_OR_RETURN(*selection.mutable_first_month(),
                           parse_month(time.substr(0, separator), /*is_last=*/false));
  NEARCUT_ASSIGN_OR_RETURN(
      *selection.mutable_last_month(),
      parse_month(separator == std::string::npos ? time : time.substr(separator + 1),
                  /*is_last=*/true));
  if (selection.first_month() > selection.last_month()) {
    return make_error(ErrorCode::invalid_argument, "the first month {} follows the last month {}",
                      selection.first_month(), selection.last_month());
  }
  if (const User& user = exchange.get_user(); !user.has_role(Role::admin)) {
    selection.set_user(user.name);
    selection.set_user_id(get_user_id(node.catalog, user.name));
  }
  return selection;
}

Json describe_quota(const NodeContext& node, const std::string& user_name) {
  const auto entry = node.catalog.find_entry(get_user_key(user_name));
  const Result<UserRecord> record = entry ? parse_user_record(*entry) : make_unknown_user_error("");
  const auto quota =
      record ? find_quota(record->user, node.config.user_stored_bytes) : std::nullopt;
  return quota ? Json(*quota) : Json();
}

Status send_usage(const UsageSources& sources, HttpExchange& exchange) {
  NEARCUT_ASSIGN_OR_RETURN(const UsageSelection selection, read_selection(sources.node, exchange));
  NEARCUT_ASSIGN_OR_RETURN(const ClusterUsage usage, sources.meter.collect_usage(selection));
  NEARCUT_RETURN_IF_ERROR(sources.node.catalog_lease.confirm_catalog());
  std::map<std::string, ReportRow> rows;
  for (const auto& [name, row] : usage.rows) {
    rows[name].usage = row;
  }
  if (!selection.is_by_dataset() && !selection.user().empty()) {
    rows[selection.user()];
  }
  for (const auto& [uuid, series] : list_stored_series(*sources.catalog.get_snapshot())) {
    if (selection.user().empty() || series.owner == selection.user()) {
      ReportRow& row = rows[selection.is_by_dataset() ? series.dataset_name : series.owner];
      (series.is_current ? row.stored_bytes : row.retained_bytes) += series.byte_count;
    }
  }
  NEARCUT_RETURN_IF_ERROR(exchange.reserve_json_memory(kRowTextBytes * rows.size()));
  const char* group = selection.is_by_dataset() ? "dataset" : "user";
  Json documents = Json::array();
  for (const auto& [name, row] : rows) {
    Json& document = documents.emplace_back(
        Json{{group, name},
             {"query_count", row.usage.query_count()},
             {"selected_bytes", row.usage.selected_bytes()},
             {"read_bytes", row.usage.read_bytes()},
             {"delivered_bytes", row.usage.delivered_bytes()},
             {"cpu_seconds", static_cast<double>(row.usage.cpu_microseconds()) / 1e6},
             {"stored_bytes", row.stored_bytes},
             {"retained_bytes", row.retained_bytes}});
    if (!selection.is_by_dataset()) {
      document["max_stored_bytes"] = describe_quota(sources.node, name);
    }
  }
  return exchange.send_json({{"by", group},
                             {"usage", std::move(documents)},
                             {"unreachable_gateways", usage.unreachable_gateway_ids}});
}

}  // namespace

void add_usage_route(NodeContext& node, UsageMeter& meter, const DataCatalog& catalog) {
  node.http_server.add_route("GET", "/v1/usage", Role::any,
                             std::bind_front(send_usage, UsageSources{node, meter, catalog}));
}

}  // namespace nearcut
