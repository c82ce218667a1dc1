#pragma once

#include <numeric>

#include "catalog/records/data_catalog.h"
#include "catalog/records/dataset_splice.h"
#include "grid/step_copying.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {

inline Dataset make_daily_dataset(std::int64_t day_count, BlockShape segment_shape = {64, 6, 6}) {
  Dataset dataset = describe_synthetic_dataset(day_count, 10, 1, segment_shape).value();
  dataset.name = "sst";
  dataset.uuid = "uuid";
  dataset.version = 1;
  dataset.extents = {{{0, day_count}, "first"}};
  return dataset;
}

/// `days` count from the last step of `base`. The first variable gets a new packing.
inline DatasetChange make_change(const Dataset& base, const std::vector<std::int64_t>& days) {
  Axis time = truncate_axis(*base.grid.time, 0);
  for (const auto member : {&Axis::values, &Axis::lower_bounds, &Axis::upper_bounds}) {
    const std::vector<double>& stored = *base.grid.time.*member;
    for (std::size_t index = 0; index < days.size() && !stored.empty(); ++index) {
      (time.*member).push_back(stored.back() + static_cast<double>(days[index]) * kSecondsPerDay);
    }
  }
  Dataset source = base;
  source.omitted_step_count = 0;
  source.extents = {{{0, time.size()}, "unassigned"}};
  source.grid.time = std::make_shared<Axis>(std::move(time));
  source.variables[0].packings = {{0, 0.01, static_cast<double>(get_step_count(base)), {-1}}};
  return {source};
}

inline DatasetChange make_append(const Dataset& base, std::int64_t day_count) {
  std::vector<std::int64_t> days(day_count);
  std::iota(days.begin(), days.end(), 1);
  return make_change(base, days);
}

/// Changes the keys of `snapshot`, and keeps the fields that a test has set.
inline void apply_events(DataSnapshot& snapshot, std::vector<WatchEvent> events) {
  CatalogState state = snapshot.state;
  state.apply_events(std::move(events), state.get_revision() + 1);
  snapshot = DataSnapshot(std::move(state), snapshot);
}

inline void put_record(DataSnapshot& snapshot, const std::string& key,
                       const google::protobuf::MessageLite& record, std::int64_t revision = 1) {
  apply_events(snapshot, {{{key, record.SerializeAsString(), revision}}});
}

}  // namespace nearcut
