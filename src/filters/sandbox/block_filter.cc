// Runs a sandboxed filter whose blocks are rectangles of one time step.

#include <algorithm>
#include <climits>
#include <cstring>

#include "filters/common/axis_mapping.h"
#include "filters/common/deterministic_math.h"
#include "filters/common/output_buffer.h"
#include "filters/sandbox/copy_kernels.h"
#include "filters/sandbox/sandboxed_plan.h"
#include "filters/sandbox/shared_layout.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

using sandbox::kMergedValueCount;
using sandbox::PlaneSet;
using sandbox::Request;

/// The cells that are copied out of shared memory and passed on at once, while in the L1 cache.
constexpr std::int64_t kCopiedCellCount = 2048;
/// A slow filter gets fewer time steps per batch, because work is preempted only between batches.
constexpr std::chrono::nanoseconds kMaxBatchCpuTime = std::chrono::milliseconds(4);

class BlockPlan final : public SandboxedPlan {
 public:
  using SandboxedPlan::SandboxedPlan;

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    Region region = add_halo(output_region, input_grid, manifest.halo);
    if (manifest.is_reducer()) {
      region.time = {0, input_grid.time->size()};
    }
    return {region};
  }

  std::unique_ptr<Filter> create_filter() const override;

  MergeAxes get_merge_axes() const override { return {.time = manifest.is_reducer()}; }

  std::size_t get_partial_bytes(const Region& output_region) const override {
    return manifest.state_count * output_region.get_cell_count() * sizeof(double);
  }

  Status merge_partials(const Region& output_region, MutableByteSpan left,
                        ByteSpan right) const override {
    NEARCUT_ASSIGN_OR_RETURN(sandbox::PooledProcess pooled,
                             pool->acquire_process(program, kMergedValueCount,
                                                   /*is_reserved=*/false));
    const std::int64_t cell_count = output_region.get_cell_count();
    const std::int64_t cells_per_request = kMergedValueCount / 2 / manifest.state_count;
    for (std::int64_t cell = 0; cell < cell_count; cell += cells_per_request) {
      NEARCUT_RETURN_IF_ERROR(merge_cells(*pooled.process,
                                          std::min(cells_per_request, cell_count - cell),
                                          cell_count, reinterpret_cast<double*>(left.data()) + cell,
                                          reinterpret_cast<const double*>(right.data()) + cell));
    }
    pool->release_process(std::move(pooled));
    return {};
  }

 private:
  Status merge_cells(sandbox::Process& process, std::int64_t cell_count, std::int64_t plane_stride,
                     double* left, const double* right) const {
    const sandbox::BlockLayout block{
        .row_count = 1,
        .column_count = cell_count,
        .inputs = {0, cell_count, cell_count},
        .outputs = {manifest.state_count * cell_count, cell_count, cell_count}};
    double* const values = process.get_values().data();
    for (std::int64_t index = 0; index < manifest.state_count; ++index) {
      std::copy_n(right + index * plane_stride, cell_count,
                  values + block.inputs.get_offset(index));
      std::copy_n(left + index * plane_stride, cell_count,
                  values + block.outputs.get_offset(index));
    }
    NEARCUT_RETURN_IF_ERROR(process.call_filter(Request::merge, block));
    for (std::int64_t index = 0; index < manifest.state_count; ++index) {
      std::copy_n(values + block.outputs.get_offset(index), cell_count,
                  left + index * plane_stride);
    }
    return {};
  }
};

/// Collects packed rows in shared memory, and calls the process for each batch of them.
class BlockFilter final : public Filter {
 public:
  explicit BlockFilter(const BlockPlan& plan)
      : plan_(plan), manifest_(plan.manifest), output_buffer_(plan.get_output_schema()) {}
  ~BlockFilter() override { plan_.pool->release_process(std::move(pooled_)); }

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    source_region_ = plan_.get_input_regions(region_).front();
    layout_ = sandbox::SharedLayout(manifest_, plan_.input_types, region_, source_region_);
    max_value_count_ = std::max(max_value_count_, layout_.value_count);
    output_buffer_.allocate_rows(region_, arena);
    // Declares the shared memory. These pages of the arena are never accessed.
    std::ignore = arena.allocate_array<double>(layout_.value_count);
  }

  Status init(const Region&) override {
    if (!pooled_.process) {
      NEARCUT_ASSIGN_OR_RETURN(pooled_, plan_.pool->acquire_process(plan_.program, max_value_count_,
                                                                    /*is_reserved=*/true));
      values_ = pooled_.process->get_values().data();
    }
    std::fill(values_ + layout_.decoded_planes.offset, values_ + layout_.outputs.offset, kNan);
    std::fill(values_ + layout_.state.offset, values_ + layout_.value_count, 0);
    write_coordinates(*plan_.input_grid.lat, region_.lat, values_ + layout_.batch.latitude_offset);
    write_coordinates(*plan_.input_grid.lon, region_.lon, values_ + layout_.batch.longitude_offset);
    max_step_count_ = layout_.batch.step_count;
    is_first_batch_ = true;
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    // The first and last buffer of a time step also supply the missing rows beyond the axis.
    IndexRange rows = input.lat;
    if (rows.begin == source_region_.lat.begin) {
      rows.begin = region_.lat.begin - manifest_.halo;
      start_step(input, region_.lat.begin);
    }
    if (rows.end == source_region_.lat.end) {
      rows.end = region_.lat.end + manifest_.halo;
    }
    while (batch_rows_.end < region_.lat.end && rows.end >= batch_rows_.end + manifest_.halo) {
      const std::int64_t end_row = batch_rows_.end + manifest_.halo;
      write_input_rows(input, {std::exchange(rows.begin, end_row), end_row});
      NEARCUT_RETURN_IF_ERROR(process_batch(output));
      keep_halo_rows();
      start_step(input, batch_rows_.end);
    }
    write_input_rows(input, rows);
    const bool is_full =
        input.lat.end == source_region_.lat.end && batch_steps_.size() >= max_step_count_;
    return is_full ? process_batch(output) : Status();
  }

  Status end_input(BufferSink& output) override {
    return batch_steps_.empty() ? Status() : process_batch(output);
  }

  Status finalize(BufferSink& output) override {
    if (!manifest_.is_reducer()) {
      return {};
    }
    return for_each_buffer(region_, [&](std::int64_t time_index, IndexRange rows) -> Status {
      NEARCUT_RETURN_IF_ERROR(pooled_.process->call_filter(
          Request::finalize, {rows.size(), region_.lon.size(), get_state(rows), layout_.outputs}));
      return write_output_rows(layout_.outputs, time_index, rows, output);
    });
  }

  MutableByteSpan get_partial() override {
    return std::as_writable_bytes(
        std::span(values_ + layout_.state.offset, values_ + layout_.value_count));
  }

 private:
  void write_coordinates(const Axis& axis, IndexRange range, double* first_cell) const {
    for (std::int64_t index = range.begin - manifest_.halo; index < range.end + manifest_.halo;
         ++index) {
      const std::int64_t wrapped_index = wrap_index(index, axis.size());
      // The rows and columns of a native grid have no latitude or longitude.
      const bool has_coordinate = (axis.is_periodic || index == wrapped_index) && !axis.geometry;
      first_cell[index - range.begin] = has_coordinate ? axis.values[wrapped_index] : kNan;
    }
  }

  /// Adds the time step of `input` to the batch.
  void start_step(const Buffer& input, std::int64_t first_row) {
    batch_rows_ = intersect_ranges({first_row, first_row + layout_.batch_row_count}, region_.lat);
    sandbox::BatchStep& step = pooled_.process->get_batch_steps()[batch_steps_.size()];
    batch_steps_ = {input.time_index - batch_steps_.size(), input.time_index + 1};
    step.time = plan_.input_grid.time->values[input.time_index];
    for (std::int64_t index = 0; index < manifest_.input_count; ++index) {
      const Column& column = input.columns[plan_.input_indices[index]];
      step.packings[index] = {column.scale, column.offset};
    }
  }

  PlaneSet get_state(IndexRange rows) const {
    return layout_.state.shift_origin(rows.begin - region_.lat.begin);
  }

  /// Those of `rows` that `input` lacks are missing.
  void write_input_rows(const Buffer& input, IndexRange rows) {
    const IndexRange present_rows = intersect_ranges(rows, input.lat);
    const std::int64_t row_word_count = get_row_word_count(input.lon.size());
    for (std::int64_t index = 0; index < manifest_.input_count; ++index) {
      const auto get_target = [&](std::int64_t row) {
        return layout_.batch.get_packed_row(values_, index, batch_steps_.size() - 1,
                                            row - batch_rows_.begin + manifest_.halo);
      };
      if (present_rows != rows) {
        std::fill_n(get_target(rows.begin).validity, rows.size() * row_word_count, 0);
      }
      if (!present_rows.empty()) {
        sandbox::export_valid_cells(
            get_buffer_row(input, plan_.input_indices[index], present_rows.begin),
            present_rows.size() * row_word_count, get_target(present_rows.begin));
      }
    }
  }

  /// Moves the rows that the next batch of the same time step needs again.
  void keep_halo_rows() {
    const std::int64_t cell_count = 2 * manifest_.halo * layout_.batch.packed_row_stride;
    for (std::int64_t index = 0; index < manifest_.input_count; ++index) {
      const MutableColumn source =
          layout_.batch.get_packed_row(values_, index, 0, batch_rows_.size());
      const MutableColumn target = layout_.batch.get_packed_row(values_, index, 0, 0);
      std::memmove(target.values, source.values,
                   cell_count * get_element_bytes(plan_.input_types[index]));
      std::memmove(target.validity, source.validity, cell_count / CHAR_BIT);
    }
  }

  Status process_batch(BufferSink& output) {
    const IndexRange steps = std::exchange(batch_steps_, {});
    sandbox::BatchLayout batch = layout_.batch;
    batch.step_count = steps.size();
    batch.latitude_offset += batch_rows_.begin - region_.lat.begin;
    batch.level = plan_.input_grid.level->values[region_.level_index];
    const sandbox::BlockLayout rows{
        batch_rows_.size(), region_.lon.size(), layout_.block_inputs,
        manifest_.is_reducer() ? get_state(batch_rows_) : layout_.outputs};
    if (std::exchange(is_first_batch_, false)) {
      NEARCUT_RETURN_IF_ERROR(pooled_.process->check_determinism(
          rows, batch,
          {manifest_.is_reducer() ? manifest_.state_count : std::ssize(manifest_.outputs),
           rows.column_count, manifest_.is_reducer()}));
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto cpu_time, pooled_.process->process_batch(rows, batch));
    max_step_count_ = std::min(layout_.batch.step_count,
                               steps.size() * kMaxBatchCpuTime.count() / (cpu_time.count() + 1));
    for (std::int64_t step = 0; step < steps.size() && !manifest_.is_reducer(); ++step) {
      NEARCUT_RETURN_IF_ERROR(
          write_output_rows(layout_.outputs.shift_origin(step * batch.output_rows_per_step),
                            steps.begin + step, batch_rows_, output));
    }
    return {};
  }

  Status write_output_rows(const PlaneSet& planes, std::int64_t time_index, IndexRange plane_rows,
                           BufferSink& output) {
    const std::int64_t row_count = divide_rounding_up(kCopiedCellCount, planes.row_stride);
    for (std::int64_t row = plane_rows.begin; row < plane_rows.end; row += row_count) {
      const IndexRange rows = intersect_ranges({row, row + row_count}, plane_rows);
      const std::size_t cell_count = rows.size() * planes.row_stride;
      for (std::int64_t index = 0; index < std::ssize(manifest_.outputs); ++index) {
        const MutableColumn column = output_buffer_.get_column(index);
        set_all_valid(region_.lon.size(), {column.validity, cell_count / kCellsPerValidityWord});
        sandbox::import_finite_values(
            {values_ + planes.get_offset(index, row - plane_rows.begin), cell_count}, column);
      }
      NEARCUT_RETURN_IF_ERROR(output_buffer_.write_rows(time_index, rows, output));
    }
    return {};
  }

  const BlockPlan& plan_;
  const FilterManifest& manifest_;
  OutputBuffer output_buffer_;
  Region region_;
  Region source_region_;
  sandbox::SharedLayout layout_;
  /// The maximum over all regions, which the driver measures before the first init().
  std::int64_t max_value_count_ = 0;
  sandbox::PooledProcess pooled_;
  double* values_ = nullptr;
  /// The input steps and output rows of the batch that is being filled.
  IndexRange batch_steps_;
  IndexRange batch_rows_;
  std::int64_t max_step_count_ = 0;
  bool is_first_batch_ = true;
};

std::unique_ptr<Filter> BlockPlan::create_filter() const {
  return std::make_unique<BlockFilter>(*this);
}

}  // namespace

FilterPlanResult create_block_plan(SandboxedCall call, Schema schema) {
  if (call.manifest.halo > 0) {
    NEARCUT_RETURN_IF_ERROR(check_horizontal_axes(schema.grid, call.manifest.name));
  }
  if (call.manifest.is_reducer()) {
    schema.grid.time = std::make_shared<Axis>(make_reduced_axis(*schema.grid.time));
    schema.time_boundaries.resize(1);
  }
  return std::make_unique<BlockPlan>(std::move(schema), std::move(call));
}

}  // namespace nearcut
