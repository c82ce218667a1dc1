#include "scan/extent_reader.h"

#include <algorithm>
#include <cstring>

#include "grid/time_segments.h"
#include "scan/encoded_chunk.h"
#include "storage/quality_layers.h"
#include "storage/shard_descriptor.h"
#include "stream/buffer.h"

namespace nearcut {
namespace {

/// Converts `count` elements in place. `to` is at least as large as `from`.
void widen_values(DataType from, DataType to, std::byte* values, std::size_t count) {
  visit_data_type(from, [&]<typename From>(From narrow) {
    visit_data_type(to, [&]<typename To>(To wide) {
      for (std::size_t index = count; index-- > 0;) {
        std::memcpy(&narrow, values + index * sizeof(From), sizeof(From));
        wide = static_cast<To>(+narrow);
        std::memcpy(values + index * sizeof(To), &wide, sizeof(To));
      }
    });
  });
}

/// Returns `dataset` as the shards of `extent` describe it, without packings.
std::shared_ptr<Dataset> make_stored_dataset(const Dataset& dataset, const TimeExtent& extent) {
  auto stored = std::make_shared<Dataset>(
      Dataset{.name = dataset.name,
              .uuid = dataset.uuid,
              .version = dataset.version,
              .grid = dataset.grid,
              .variables = std::vector<DatasetVariable>(dataset.variables.size()),
              .layout = dataset.layout,
              .extents = {{get_stored_time(extent), extent.generation}}});
  stored->layout.segment_shape = get_stored_shape(dataset, extent);
  // These decide which layers are prefetched.
  if (const std::optional<std::size_t> index = find_quality_variable(dataset)) {
    const DatasetVariable& quality = dataset.variables[*index];
    stored->quality_variable_name = stored->variables[*index].name = quality.name;
    if (const auto levels = quality.attributes.find("flag_values");
        levels != quality.attributes.end()) {
      stored->variables[*index].attributes.insert(*levels);
    }
  }
  if (!dataset.version_stamps.empty()) {
    stored->version_stamps = {dataset.version_stamps.back()};
  }
  return stored;
}

class ExtentReader final : public RegionReader {
 public:
  ExtentReader(ScanRequest scan, ReaderFactory create_reader)
      : scan_(std::move(scan)), create_reader_(std::move(create_reader)) {}

  void set_local_region(const Region& region) override { local_region_ = region; }

  void load_regions(const std::vector<Region>& regions) override {
    select_shards(regions.front().time.begin);
    if (reader_) {
      std::vector<Region> stored_regions(regions.size());
      std::ranges::transform(regions, stored_regions.begin(),
                             std::bind_front(&ExtentReader::translate_region, this));
      reader_->load_regions(stored_regions);
    }
  }

  Status open_region(const Region& region) override {
    if (!region.empty() && (region.time.begin < 0 || region.time.end > get_step_count(dataset_))) {
      return make_error(ErrorCode::invalid_argument, "region time={}:{} is outside dataset '{}'",
                        region.time.begin, region.time.end, dataset_.name);
    }
    region_ = region;
    is_region_open_ = false;
    return {};
  }

  void prepare_rows(std::int64_t time_index, std::int64_t lat_index, Block& row_memory) override {
    if (is_region_open_ && shard_time_.contains(time_index)) {
      reader_->prepare_rows(time_index + extent_->stored_offset, lat_index, row_memory);
    }
  }

  Status read_rows(std::int64_t time_index, IndexRange lat,
                   std::span<std::byte* const> destinations) override {
    if (!shard_time_.contains(time_index)) {
      select_shards(time_index);
    }
    stored_destinations_.clear();
    for (std::size_t index = 0; index < scan_.variable_indices.size(); ++index) {
      if (find_type(*extent_, index)) {
        stored_destinations_.push_back(destinations[index]);
      }
    }
    if (reader_) {
      NEARCUT_RETURN_IF_ERROR(open_stored_region());
      NEARCUT_RETURN_IF_ERROR(
          reader_->read_rows(time_index + extent_->stored_offset, lat, stored_destinations_));
    }
    const std::size_t cell_count = lat.size() * get_row_stride(region_.lon.size());
    for (std::size_t index = 0; index < scan_.variable_indices.size(); ++index) {
      const DataType type = get_variable(index).stored_type;
      if (const auto stored_type = find_type(*extent_, index); !stored_type) {
        std::memset(destinations[index], 0, cell_count * get_element_bytes(type));
      } else if (*stored_type != type) {
        widen_values(*stored_type, type, destinations[index], cell_count);
      }
    }
    return {};
  }

  bool can_visit_chunks(std::int64_t time_index) const override {
    const TimeExtent& extent = find_extents(dataset_, {time_index, time_index + 1}).front();
    for (std::size_t index = 0; index < scan_.variable_indices.size(); ++index) {
      if (find_type(extent, index) != get_variable(index).stored_type) {
        return false;
      }
    }
    return dataset_.layout.chunk_shape.time == 1;
  }

  Status visit_chunks(std::int64_t time_index, IndexRange lat,
                      const ChunkVisitor& visitor) override {
    if (!shard_time_.contains(time_index)) {
      select_shards(time_index);
    }
    NEARCUT_RETURN_IF_ERROR(open_stored_region());
    return reader_->visit_chunks(time_index + extent_->stored_offset, lat, [&](ChunkVisit visit) {
      visit.chunk_region.time = visit.cells.time = {time_index, time_index + 1};
      return visitor(visit);
    });
  }

  bool read_validity(std::int64_t time_index, IndexRange lat, std::size_t variable_index,
                     std::uint64_t* validity) override {
    // The indices of both readers agree if the extent stores every variable.
    return stored_destinations_.size() == scan_.variable_indices.size() &&
           find_type(*extent_, variable_index) == get_variable(variable_index).stored_type &&
           reader_->read_validity(time_index + extent_->stored_offset, lat, variable_index,
                                  validity);
  }

  bool enable_selection(const ValueConstraint& constraint) override {
    // A variable of one byte has no narrower shards, and every reader can select its cells.
    if (get_element_bytes(get_variable(constraint.variable_index).stored_type) != 1) {
      return false;
    }
    selections_.push_back(constraint);
    return true;
  }

 private:
  [[nodiscard]] const DatasetVariable& get_variable(std::size_t scan_index) const {
    return dataset_.variables[scan_.variable_indices[scan_index]];
  }

  [[nodiscard]] std::optional<DataType> find_type(const TimeExtent& extent,
                                                  std::size_t scan_index) const {
    return find_stored_type(dataset_, extent, scan_.variable_indices[scan_index]);
  }

  /// Returns those of `constraints` whose variable `stored_scan` reads, with its indices.
  [[nodiscard]] std::vector<ValueConstraint> translate_constraints(
      std::span<const ValueConstraint> constraints, const ScanRequest& stored_scan) const {
    const std::vector<std::size_t>& indices = stored_scan.variable_indices;
    std::vector<ValueConstraint> translated;
    for (const ValueConstraint& constraint : constraints) {
      const auto match =
          std::ranges::find(indices, scan_.variable_indices[constraint.variable_index]);
      if (match != indices.end()) {
        translated.emplace_back(constraint).variable_index = match - indices.begin();
      }
    }
    return translated;
  }

  void select_shards(std::int64_t time_index) {
    reader_.reset();
    is_region_open_ = false;
    extent_ = &find_extents(dataset_, {time_index, time_index + 1}).front();
    shard_time_ = intersect_ranges(extent_->time, find_time_segment(dataset_, time_index).time);
    const std::shared_ptr<Dataset> stored = make_stored_dataset(dataset_, *extent_);
    ScanRequest stored_scan = scan_;
    stored_scan.dataset = stored;
    std::erase_if(stored_scan.variable_indices,
                  [&](std::size_t index) { return !find_stored_type(dataset_, *extent_, index); });
    if (stored_scan.variable_indices.empty()) {
      return;
    }
    for (const std::size_t index : stored_scan.variable_indices) {
      DatasetVariable& variable = stored->variables[index];
      variable.stored_type = *find_stored_type(dataset_, *extent_, index);
      variable.is_flag = dataset_.variables[index].is_flag;
      for (const Packing& packing :
           find_packings(dataset_.variables[index].packings, shard_time_)) {
        variable.packings.emplace_back(packing).time_begin += extent_->stored_offset;
      }
    }
    stored_scan.constraints = translate_constraints(scan_.constraints, stored_scan);
    reader_ = create_reader_(stored_scan);
    reader_->set_local_region(translate_region(local_region_));
    for (const ValueConstraint& selection : translate_constraints(selections_, stored_scan)) {
      std::ignore = reader_->enable_selection(selection);
    }
  }

  [[nodiscard]] Region translate_region(Region region) const {
    region.time = shift_range(intersect_ranges(region.time, shard_time_), extent_->stored_offset);
    return region;
  }

  Status open_stored_region() {
    if (!is_region_open_) {
      NEARCUT_RETURN_IF_ERROR(reader_->open_region(translate_region(region_)));
      is_region_open_ = true;
    }
    return {};
  }

  const ScanRequest scan_;
  const Dataset& dataset_ = *scan_.dataset;
  const ReaderFactory create_reader_;
  std::vector<ValueConstraint> selections_;
  Region local_region_;
  Region region_;

  /// The current shards. `reader_` is null if no scanned variable has any.
  const TimeExtent* extent_ = nullptr;
  IndexRange shard_time_;
  std::unique_ptr<RegionReader> reader_;
  bool is_region_open_ = false;
  std::vector<std::byte*> stored_destinations_;
};

}  // namespace

std::unique_ptr<RegionReader> create_extent_reader(ScanRequest scan, ReaderFactory create_reader) {
  return std::make_unique<ExtentReader>(std::move(scan), std::move(create_reader));
}

ScanRequest get_largest_extent_scan(const ScanRequest& scan) {
  const Dataset& dataset = *scan.dataset;
  const std::shared_ptr<Dataset> stored = make_stored_dataset(
      dataset, *std::ranges::max_element(dataset.extents, {}, &TimeExtent::segment_depth));
  for (const std::size_t index : scan.variable_indices) {
    const DatasetVariable& variable = dataset.variables[index];
    stored->variables[index].stored_type = variable.stored_type;
    stored->variables[index].packings.resize(
        std::min(std::ssize(variable.packings), stored->layout.segment_shape.time));
  }
  ScanRequest largest = scan;
  largest.dataset = stored;
  return largest;
}

std::size_t get_extent_reader_memory_bytes(const ScanRequest& largest_scan) {
  std::size_t bytes = sizeof(ExtentReader) + sizeof(Dataset);
  for (const DatasetVariable& variable : largest_scan.dataset->variables) {
    bytes += sizeof(variable) + variable.packings.size() * sizeof(Packing);
  }
  // The factor covers the strings and vectors that the elements own.
  return 3 * bytes;
}

}  // namespace nearcut
