#include "plan/reuse/partial_cache.h"

#include <algorithm>
#include <cstring>

#include "filters/time/time_reducer.h"
#include "plan/packed_partial.h"
#include "plan/sources.h"
#include "plan/work_regions.h"
#include "stream/region_traversal.h"

namespace nearcut {
namespace {

/// The uncompressed chunks of a task are at least this much larger than its unpacked entry.
constexpr std::uint64_t kMinSizeRatio = 12;
/// An entry is a sequence of slices of the state, each after its size, which is that of the slice
/// unless it is packed. Packing and unpacking thus need no copy of the whole state.
constexpr std::size_t kSliceBytes = 256 * kKibibyte;
using SliceSize = std::uint64_t;

/// Reads or writes several arrays as one sequence of bytes.
class ArrayCursor {
 public:
  explicit ArrayCursor(std::vector<MutableByteSpan> arrays) : arrays_(std::move(arrays)) {
    for (const MutableByteSpan array : arrays_) {
      remaining_bytes_ += array.size();
    }
  }

  /// Returns 0 at the end.
  [[nodiscard]] std::size_t get_slice_bytes() const {
    return std::min(remaining_bytes_, kSliceBytes);
  }

  /// Calls `visitor(bytes, offset)` for the parts of the next slice.
  template <typename Visitor>
  void visit_slice(const Visitor& visitor) {
    const std::size_t slice_bytes = get_slice_bytes();
    for (std::size_t offset = 0; offset < slice_bytes;) {
      MutableByteSpan& array = arrays_[index_];
      const std::size_t byte_count = std::min(array.size(), slice_bytes - offset);
      visitor(array.first(byte_count), offset);
      array = array.subspan(byte_count);
      offset += byte_count;
      index_ += array.empty() ? 1 : 0;
    }
    remaining_bytes_ -= slice_bytes;
  }

 private:
  std::vector<MutableByteSpan> arrays_;
  std::size_t index_ = 0;
  std::size_t remaining_bytes_ = 0;
};

/// Returns an empty block if the store lacks the memory.
Block encode_entry(ArrayCursor state, PartialStore& store) {
  std::vector<std::pair<Reservation, Block>> slices;
  std::size_t entry_bytes = 0;
  while (const std::size_t slice_bytes = state.get_slice_bytes()) {
    auto reservation = store.try_reserve_memory(2 * get_block_capacity(slice_bytes));
    if (!reservation) {
      return {};
    }
    Block slice(slice_bytes);
    state.visit_slice([&](ByteSpan bytes, std::size_t offset) {
      std::copy_n(bytes.data(), bytes.size(), slice.data() + offset);
    });
    slice = pack_partial(std::move(slice));
    reservation->shrink_to(get_block_capacity(slice.size()));
    entry_bytes += sizeof(SliceSize) + slice.size();
    slices.emplace_back(*std::move(reservation), std::move(slice));
  }
  const auto reservation = store.try_reserve_memory(get_block_capacity(entry_bytes));
  if (!reservation) {
    return {};
  }
  Block entry(entry_bytes);
  std::byte* end = entry.data();
  for (const auto& [slice_reservation, slice] : slices) {
    const SliceSize size = slice.size();
    std::memcpy(end, &size, sizeof(size));
    end = std::copy_n(slice.data(), slice.size(), end + sizeof(size));
  }
  return entry;
}

Status decode_entry(ByteSpan entry, ArrayCursor state) {
  while (const std::size_t slice_bytes = state.get_slice_bytes()) {
    SliceSize size = 0;
    std::memcpy(&size, entry.data(), std::min(sizeof(size), entry.size()));
    if (size == 0 || sizeof(size) + size > entry.size()) {
      break;
    }
    ByteSpan slice = entry.subspan(sizeof(size), size);
    Block unpacked;
    if (size != slice_bytes && is_packed_partial(slice)) {
      NEARCUT_ASSIGN_OR_RETURN(unpacked, unpack_partial(slice, slice_bytes));
      slice = unpacked.get_bytes();
    }
    if (slice.size() != slice_bytes) {
      break;
    }
    state.visit_slice([&](MutableByteSpan bytes, std::size_t offset) {
      std::copy_n(slice.data() + offset, bytes.size(), bytes.data());
    });
    entry = entry.subspan(sizeof(size) + size);
  }
  if (state.get_slice_bytes() != 0 || !entry.empty()) {
    return make_error(ErrorCode::internal,
                      "a cached partial differs from its key in size: unread_bytes={}; the query "
                      "runs with \"cache\": false",
                      entry.size());
  }
  return {};
}

void write_region(const Region& region, NormalForm& form) {
  const auto& [time, level_index, lat, lon] = region;
  form.add_values("region", time.begin, time.end, level_index, lat.begin, lat.end, lon.begin,
                  lon.end);
}

class PartialCache final : public StageCache {
 public:
  PartialCache(const QueryPlan& plan, const Pipeline& pipeline)
      : reducer_(*pipeline.stages.back().plan),
        time_reduction_(find_time_reduction(plan)),
        output_region_(pipeline.output_region),
        input_regions_(
            get_stage_input_regions(pipeline, pipeline.stages.size() - 1, output_region_)),
        groups_(output_region_.time) {
    std::erase_if(input_regions_, [](const Region& region) { return region.empty(); });
    if (time_reduction_ != nullptr) {
      find_input_groups();
    }
  }

  [[nodiscard]] std::size_t get_state_bytes() const {
    Region region = output_region_;
    region.time = groups_;
    return input_regions_.empty() ? 0 : reducer_.get_partial_bytes(region);
  }

  void create_key(const QueryPlan& plan, TaskId task, std::uint64_t chunk_bytes) {
    NormalForm form = begin_entry_form("partial");
    const auto identity = time_reduction_ != nullptr
                              ? StreamIdentity::identify_stream(plan, *plan.merge_stage_index)
                              : std::nullopt;
    const auto bins = time_reduction_ != nullptr
                          ? StreamIdentity::identify_binned_stream(plan, *plan.merge_stage_index)
                          : std::nullopt;
    if (identity || bins) {
      (identity ? identity : bins)->write_chain(output_region_.level_index, form);
      form.add_values("reducer", plan.stages[*plan.merge_stage_index].normal_form);
    } else {
      form.add_values("query", plan.computation_id, plan.query_text);
    }
    info_ = describe_entry(plan, task, form, chunk_bytes);
    form.add_values("state", get_state_bytes(), groups_.size());
    if (identity) {
      identity->write_area(output_region_, form);
      for (const Region& region : input_regions_) {
        identity->write_steps(region.time, form);
        time_reduction_->write_step_form(region.time, groups_.begin, form);
      }
    } else if (bins) {
      write_region({{}, 0, output_region_.lat, output_region_.lon}, form);
      for (const Region& region : input_regions_) {
        bins->write_bins(region, form);
        time_reduction_->write_step_form(region.time, groups_.begin, form);
      }
    } else {
      write_region(output_region_, form);
      for (const Region& region : input_regions_) {
        write_region(region, form);
      }
    }
    key_.group = compute_form_digest(form);
  }

  void append_groups(std::vector<PartialGroup>& groups) const override {
    groups.push_back(key_.group);
  }

  void find_entries(PartialStore& store, LookupMode mode) override {
    store_ = &store;
    is_hit_ = store.contains_entry(key_);
    if (is_hit_ && mode == LookupMode::load_entries) {
      reservation_ =
          store.try_reserve_memory(get_block_capacity(std::min(get_state_bytes(), kSliceBytes)));
      entry_ = reservation_ ? store.read_entry(key_) : nullptr;
      is_hit_ = entry_ != nullptr;
    }
  }

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    return is_hit_ ? std::vector<Region>() : reducer_.get_input_regions(output_region);
  }

  std::unique_ptr<Filter> create_filter() const override { return reducer_.create_filter(); }

  std::unique_ptr<Filter> create_merging_filter(const Region& input_window) const override {
    return std::make_unique<CachingFilter>(reducer_.create_merging_filter(input_window), *this);
  }

 private:
  class CachingFilter final : public ForwardingFilter {
   public:
    CachingFilter(std::unique_ptr<Filter> filter, const PartialCache& cache)
        : ForwardingFilter(std::move(filter)), cache_(cache) {}

    Status end_input(BufferSink& output) override {
      if (cache_.is_hit_) {
        // The output may wait for a client, so the entry is released now.
        const auto entry = std::move(cache_.entry_);
        const auto reservation = std::exchange(cache_.reservation_, std::nullopt);
        return decode_entry(entry->get_bytes(), cache_.select_state(get_partial()));
      }
      NEARCUT_RETURN_IF_ERROR(ForwardingFilter::end_input(output));
      cache_.store_state(get_partial());
      return {};
    }

   private:
    const PartialCache& cache_;
  };

  /// The other groups of the partial stay empty.
  void find_input_groups() {
    groups_ = {output_region_.time.end, output_region_.time.begin};
    for (const Region& region : input_regions_) {
      for (std::int64_t step = region.time.begin; step < region.time.end; ++step) {
        const std::int64_t group = time_reduction_->get_groups().get_group(step);
        groups_ = {std::min(groups_.begin, group), std::max(groups_.end, group + 1)};
      }
    }
  }

  [[nodiscard]] ArrayCursor select_state(MutableByteSpan partial) const {
    return ArrayCursor(time_reduction_ != nullptr
                           ? time_reduction_->list_group_arrays(output_region_, partial, groups_)
                           : std::vector{partial});
  }

  void store_state(MutableByteSpan partial) const {
    // Packing removes about a third.
    if (store_->would_admit_entry(info_, get_state_bytes() * 2 / 3)) {
      if (Block entry = encode_entry(select_state(partial), *store_); !entry.empty()) {
        store_->write_entry(key_, std::move(entry), info_);
      }
    }
  }

  const FilterPlan& reducer_;
  const TimeReductionPlan* time_reduction_;
  Region output_region_;
  /// Not empty regions, within the task's input window.
  std::vector<Region> input_regions_;
  IndexRange groups_;
  PartialKey key_;
  EntryInfo info_;
  PartialStore* store_ = nullptr;
  bool is_hit_ = false;
  mutable std::shared_ptr<const Block> entry_;
  mutable std::optional<Reservation> reservation_;
};

}  // namespace

std::unique_ptr<StageCache> create_partial_cache(const QueryPlan& plan, TaskId task,
                                                 const Pipeline& pipeline) {
  std::uint64_t chunk_bytes = 0;
  visit_merged_source_regions(pipeline, [&](const Region& region, double request_count) {
    chunk_bytes +=
        static_cast<std::uint64_t>(request_count) * get_chunk_bytes(plan.sources, region);
  });
  auto cache = std::make_unique<PartialCache>(plan, pipeline);
  const std::size_t state_bytes = cache->get_state_bytes();
  if (state_bytes == 0 || kMinSizeRatio * state_bytes > chunk_bytes) {
    return nullptr;
  }
  cache->create_key(plan, task, chunk_bytes);
  return cache;
}

}  // namespace nearcut
