#include <mutex>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/argument_text.h"
#include "gateway/data_routes.h"
#include "gateway/dataset_description.h"
#include "gateway/reserved_version.h"
#include "gateway/search/dataset_overview.h"
#include "grid/coordinates.h"
#include "grid/geometry/native_grid.h"
#include "grid/swath/granule_page.h"

namespace nearcut {
namespace {

/// Bounds the work and the memory of one request. A client repeats it for the other datasets.
constexpr std::size_t kMaxExaminedCount = 256;
/// Holds about 2,000 overviews.
constexpr std::size_t kMaxCacheBytes = 2 * kMebibyte;

Result<std::optional<std::array<double, 2>>> read_bounds(const HttpExchange& exchange,
                                                         std::string_view name) {
  const std::optional<std::string> text = exchange.find_query_parameter(name);
  if (!text) {
    return std::nullopt;
  }
  const std::size_t comma_index = text->find(',');
  const auto first = parse_number<double>(text->substr(0, comma_index));
  const auto last = parse_number<double>(text->substr(comma_index + 1));
  if (!first || !last) {
    return make_error(ErrorCode::invalid_argument, "{}='{}' is not FIRST,LAST in degrees", name,
                      *text);
  }
  return std::array{*first, *last};
}

Result<SearchCriteria> read_criteria(const HttpExchange& exchange) {
  SearchCriteria criteria;
  std::istringstream text(to_lower_case(exchange.find_query_parameter("text").value_or("")));
  criteria.words.assign(std::istream_iterator<std::string>(text), {});

  const std::array dates{exchange.find_query_parameter("first_date").value_or(""),
                         exchange.find_query_parameter("last_date").value_or("")};
  if (!dates[0].empty() || !dates[1].empty()) {
    NEARCUT_ASSIGN_OR_RETURN(const TimePeriod period,
                             parse_time_bounds(Calendar::proleptic_gregorian, dates));
    if (period.inclusive_min >= period.exclusive_max) {
      return make_error(ErrorCode::invalid_argument,
                        "the first date '{}' follows the last date '{}'", dates[0], dates[1]);
    }
    criteria.period = period;
  }

  Box box;
  NEARCUT_ASSIGN_OR_RETURN(box.lat, read_bounds(exchange, "lat"));
  NEARCUT_ASSIGN_OR_RETURN(box.lon, read_bounds(exchange, "lon"));
  if (box.lat || box.lon) {
    criteria.extent = get_box_extent(box);
  }
  return criteria;
}

/// Thread-safe.
class DatasetSearch {
 public:
  DatasetSearch(DataCatalog& catalog, CatalogLease& lease, VersionResolver& resolver)
      : catalog_(catalog), lease_(lease), resolver_(resolver) {}

  Status search_datasets(HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(const SearchCriteria criteria, read_criteria(exchange));
    NEARCUT_RETURN_IF_ERROR(lease_.confirm_catalog());
    const std::vector<VersionRecord> versions = list_page(exchange);
    std::vector<std::pair<const VersionRecord*, OverviewResult>> matches;
    std::size_t text_bytes = 0;
    for (const VersionRecord& version : versions) {
      // A dataset whose metadata are unreadable may match.
      OverviewResult overview = get_overview(version, exchange);
      if (!overview || matches_criteria(**overview, criteria)) {
        text_bytes += estimate_summary_text_bytes(version) + kSummaryTextBytes +
                      (overview ? (*overview)->title : overview.error().message).size();
        matches.emplace_back(&version, std::move(overview));
      }
    }

    NEARCUT_RETURN_IF_ERROR(exchange.reserve_json_memory(text_bytes));
    Json datasets = Json::array();
    for (const auto& [version, overview] : matches) {
      Json& entry = datasets.emplace_back(summarize_version(*version));
      entry.update(convert_overview_to_json(overview ? **overview : DatasetOverview()));
      entry["error"] = overview ? Json() : Json(overview.error().message);
    }
    const bool is_last_page = versions.size() < kMaxExaminedCount;
    return exchange.send_json({{"datasets", std::move(datasets)},
                               {"next", is_last_page ? Json() : Json(versions.back().name())}});
  }

 private:
  using OverviewResult = Result<std::shared_ptr<const DatasetOverview>>;

  [[nodiscard]] std::vector<VersionRecord> list_page(const HttpExchange& exchange) const {
    const auto snapshot = catalog_.get_snapshot();
    const std::string previous_name = exchange.find_query_parameter("after").value_or("");
    std::vector<VersionRecord> versions;
    const auto add_version = [&](const DatasetRecord& record) {
      if (record.latest().name() != previous_name &&
          is_listed_dataset(*snapshot, record, exchange.get_user())) {
        versions.push_back(record.latest());
      }
      return versions.size() < kMaxExaminedCount;
    };
    snapshot->visit_datasets(add_version, previous_name);
    return versions;
  }

  OverviewResult get_overview(const VersionRecord& version, HttpExchange& exchange) {
    {
      const std::scoped_lock lock(mutex_);
      if (const auto entry = overviews_.find(version.generation()); entry != overviews_.end()) {
        return entry->second;
      }
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto dataset, load_reserved_version(resolver_, version, exchange,
                                                                       estimate_page_memory_bytes));
    auto overview = std::make_shared<const DatasetOverview>(create_overview(*dataset));
    const std::scoped_lock lock(mutex_);
    if (cached_bytes_ + overview->estimate_bytes() > kMaxCacheBytes) {
      overviews_.clear();
      cached_bytes_ = 0;
    }
    if (overviews_.emplace(version.generation(), overview).second) {
      cached_bytes_ += overview->estimate_bytes();
    }
    return overview;
  }

  DataCatalog& catalog_;
  CatalogLease& lease_;
  VersionResolver& resolver_;
  std::mutex mutex_;
  /// By the generation of the version.
  std::map<std::string, std::shared_ptr<const DatasetOverview>> overviews_;
  std::size_t cached_bytes_ = 0;
};

}  // namespace

void add_search_route(HttpServer& server, DataCatalog& catalog, CatalogLease& lease,
                      VersionResolver& resolver) {
  server.add_route("GET", "/v1/search", Role::read,
                   std::bind_front(&DatasetSearch::search_datasets,
                                   std::make_shared<DatasetSearch>(catalog, lease, resolver)));
}

}  // namespace nearcut
