#include "catalog/records/dataset_splice.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "catalog/records/dataset_codec.h"
#include "catalog/records/test_support.h"
#include "grid/step_ids.h"
#include "grid/time_segments.h"
#include "storage/shard_descriptor.h"

namespace nearcut {
namespace {

/// Applies changes to a dataset, and tracks which write each stored step of each shard holds.
class SpliceModel {
 public:
  SpliceModel(std::int64_t day_count, std::int64_t depth)
      : dataset(make_daily_dataset(day_count, {depth, 6, 6})) {
    for (const double time_value : dataset.grid.time->values) {
      writes_[time_value] = "first";
    }
    store_steps(dataset.extents.front(), {writes_.begin(), writes_.end()});
  }

  /// Returns the number of segments that the commit rewrites.
  std::int64_t apply_change(const DatasetChange& change) {
    const std::string generation = fmt::format("g{:04}", ++change_count_);
    for (const IndexRange steps : change.removed_steps) {
      for (auto index = steps.begin; index < steps.end; ++index) {
        writes_.erase(get_time_value(dataset, index));
      }
    }
    const SplicedDataset spliced = splice_dataset(dataset, change, generation);
    dataset = parse_dataset(serialize_dataset(spliced.dataset)).value();
    if (change.source) {
      std::vector<Step> uploads;
      for (const double time_value : change.source->grid.time->values) {
        uploads.emplace_back(time_value, writes_[time_value] = generation);
      }
      store_steps({spliced.upload_time, generation}, uploads);
    }
    std::int64_t rewritten_count = 0;
    for (const TimeExtent& extent : dataset.extents) {
      if (is_rewritten_by(extent, generation)) {
        store_steps(extent, {std::next(writes_.begin(), extent.time.begin), writes_.end()});
        rewritten_count += get_segment_times(dataset, extent).size();
      }
    }
    return rewritten_count;
  }

  void truncate_steps(std::int64_t step_count) {
    truncate_dataset(dataset, step_count);
    writes_.erase(std::next(writes_.begin(), step_count), writes_.end());
  }

  void check_contents() const {
    ASSERT_EQ(get_step_count(dataset), std::ssize(writes_));
    for (std::int64_t index = 0; const auto& [time_value, generation] : writes_) {
      const TimeExtent& extent = find_extents(dataset, {index, index + 1}).front();
      const ShardDescriptor shard =
          describe_shard(dataset, 0, {find_time_segment(dataset, index).position}, extent);
      ASSERT_EQ(get_time_value(dataset, index), time_value);
      ASSERT_EQ(get_step_id(dataset, index), compute_step_id(generation));
      ASSERT_TRUE(stored_steps_.at({extent.generation, index++ + extent.stored_offset}) ==
                  std::pair(shard, Step(time_value, generation)));
    }
    std::set<std::int64_t> positions;
    for (const TimeSegment& segment : list_time_segments(dataset, {0, get_step_count(dataset)})) {
      ASSERT_TRUE(positions.insert(segment.position).second);
      ASSERT_LE(segment.time.size(), 2 * dataset.layout.segment_shape.time);
      ASSERT_EQ(get_segment_region(dataset, {segment.position}).time, segment.time);
    }
  }

  Dataset dataset;

 private:
  /// A time value and the generation that uploaded it.
  using Step = std::pair<double, std::string>;

  void store_steps(const TimeExtent& extent, const std::vector<Step>& steps) {
    const IndexRange time = get_stored_time(extent);
    for (std::int64_t index = time.begin; index < time.end; ++index) {
      const auto shard =
          describe_shard(dataset, 0, {index / get_stored_shape(dataset, extent).time}, extent);
      ASSERT_TRUE(validate_shard_descriptor(shard));
      stored_steps_[{extent.generation, index}] = {shard, steps[index - time.begin]};
    }
  }

  int change_count_ = 0;
  std::map<double, std::string> writes_;
  std::map<std::pair<std::string, std::int64_t>, std::pair<ShardDescriptor, Step>> stored_steps_;
};

TEST(DatasetSpliceTest, RandomChangesLeaveEveryStepInTheShardThatHoldsIt) {
  for (int seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const auto draw_below = [&](std::int64_t limit) {
      return static_cast<std::int64_t>(random() % limit);
    };
    SpliceModel model(1 + draw_below(40), 1 + seed % 6);
    for (int count = 0; count < 40; ++count) {
      const std::int64_t step_count = get_step_count(model.dataset);
      const std::int64_t size = 1 + draw_below(draw_below(2) == 0 ? 2 : 25);
      const std::int64_t kind = draw_below(8);
      if (kind == 0 && size < step_count) {
        model.truncate_steps(step_count - size);
      } else if (kind < 3 && size < step_count) {
        model.apply_change(
            {.removed_steps = {shift_range({0, size}, draw_below(step_count - size + 1))}});
      } else if (kind < 5) {
        model.apply_change(make_append(model.dataset, size));
      } else {
        std::vector<std::int64_t> days{draw_below(150) - 130};
        while (std::ssize(days) < size) {
          days.push_back(days.back() + 1 + (draw_below(6) == 0 ? draw_below(20) : 0));
        }
        DatasetChange change = make_change(model.dataset, days);
        // A refresh also removes steps.
        for (std::int64_t index = 1; kind == 7 && index < step_count; ++index) {
          if (draw_below(5) == 0 && std::ranges::count(change.source->grid.time->values,
                                                       get_time_value(model.dataset, index)) == 0) {
            append_index(index, change.removed_steps);
          }
        }
        model.apply_change(change);
      }
      ASSERT_NO_FATAL_FAILURE(model.check_contents());
    }
  }
}

TEST(DatasetSpliceTest, ChangingOneDayOfThirtyYearsRewritesOneSegment) {
  SpliceModel model(30 * 365, 64);
  const std::int64_t segment_count = get_segment_count(model.dataset);

  EXPECT_EQ(model.apply_change(make_change(model.dataset, {-5000})), 1);
  EXPECT_EQ(model.apply_change({.removed_steps = {{949, 950}}}), 1);
  EXPECT_EQ(model.apply_change(make_change(model.dataset, {-10'000})), 1);
  EXPECT_EQ(model.apply_change(make_change(model.dataset, {-20'000})), 1);

  model.check_contents();
  EXPECT_EQ(get_segment_count(model.dataset), segment_count);
  EXPECT_EQ(find_run_time(model.dataset, 0).size(), 64 * model.dataset.layout.run_length + 1);
}

TEST(DatasetSpliceTest, EverySixtyFourthAppendCompactsALongSegment) {
  SpliceModel model(1, 512);

  for (int count = 1; count <= 130; ++count) {
    ASSERT_EQ(model.apply_change(make_append(model.dataset, 1)), count % 64 == 0 ? 1 : 0);
  }

  model.check_contents();
}

TEST(DatasetSpliceTest, APrefixKeepsTheStampOfItsVersionAcrossPagesAndCompactions) {
  SpliceModel model(kTimeStepsPerPage - 6, 4);
  std::vector<VersionStamp> stamps;
  for (int count = 0; count < 12; ++count) {
    model.apply_change(make_append(model.dataset, 1));
    stamps.push_back(model.dataset.version_stamps.back());
  }

  EXPECT_NE(stamps[0].generation_hash, stamps[1].generation_hash);
  for (; !stamps.empty(); stamps.pop_back()) {
    EXPECT_EQ(model.dataset.version_stamps, stamps);
    model.truncate_steps(get_step_count(model.dataset) - 1);
  }
}

TEST(DatasetSpliceTest, UsesTheUploadsOfWholeSegments) {
  SpliceModel model(16, 4);

  EXPECT_EQ(model.apply_change(make_change(model.dataset, {-21, -20, -19, -18, -17, -16})), 0);
  EXPECT_EQ(model.apply_change(make_change(model.dataset, {-8, -7, -6, -5, -4})), 1);
}

}  // namespace
}  // namespace nearcut
