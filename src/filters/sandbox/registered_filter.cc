#include "filters/sandbox/registered_filter.h"

#include <algorithm>

#include "filters/common/axis_mapping.h"
#include "filters/common/column_kernels.h"
#include "filters/common/deterministic_math.h"
#include "filters/common/output_buffer.h"
#include "filters/common/variables.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

using sandbox::PlaneSet;
using sandbox::Request;

/// The input and output values of one call, which should stay in a core's L2 cache.
constexpr std::int64_t kBatchValueCount = 96 * 1024;
/// The cells that are copied out of shared memory and passed on at once.
constexpr std::int64_t kCopiedCellCount = 8192;
constexpr std::int64_t kValuesPerCacheLine = Arena::kAlignment / sizeof(double);

/// The division of a process's shared values for one output region.
struct SharedLayout {
  SharedLayout() = default;
  SharedLayout(const FilterManifest& manifest, const Region& region, const Region& source_region)
      : margin(round_up(manifest.halo, kValuesPerCacheLine)) {
    const std::int64_t input_stride = get_row_stride(source_region.lon.size()) + 2 * margin;
    const std::int64_t output_count = std::ssize(manifest.outputs);
    batch_row_count = std::clamp<std::int64_t>(
        kBatchValueCount / (manifest.input_count + output_count) / input_stride, 1,
        region.lat.size());
    inputs = add_planes(manifest.input_count, batch_row_count + 2 * manifest.halo, input_stride);
    outputs = add_planes(output_count, batch_row_count, get_row_stride(region.lon.size()));
    latitude_offset = add_planes(1, 1, region.lat.size() + 2 * margin).offset + margin;
    longitude_offset = add_planes(1, 1, region.lon.size() + 2 * margin).offset + margin;
    state = add_planes(manifest.state_count, region.lat.size(), region.lon.size());
  }

  PlaneSet add_planes(std::int64_t plane_count, std::int64_t row_count, std::int64_t row_stride) {
    const PlaneSet planes{round_up(value_count, kValuesPerCacheLine), row_count * row_stride,
                          row_stride};
    value_count = planes.get_offset(plane_count);
    return planes;
  }

  /// The cells at each end of an input row that stay NaN.
  std::int64_t margin = 0;
  std::int64_t batch_row_count = 0;
  PlaneSet inputs;
  PlaneSet outputs;
  /// Those of the region's first cell.
  std::int64_t latitude_offset = 0;
  std::int64_t longitude_offset = 0;
  /// Ends at `value_count`.
  PlaneSet state;
  std::int64_t value_count = 0;
};

class RegisteredPlan final : public FilterPlan {
 public:
  RegisteredPlan(Schema output_schema, FilterManifest filter_manifest)
      : FilterPlan(std::move(output_schema)), manifest(std::move(filter_manifest)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    Region region = add_halo(output_region, input_grid, manifest.halo);
    if (manifest.is_reducer()) {
      region.time = {0, input_grid.time->size()};
    }
    return {region};
  }

  std::unique_ptr<Filter> create_filter() const override;

  std::size_t get_external_memory_bytes() const override {
    return program->options.get_total_bytes(0);
  }

  MergeAxes get_merge_axes() const override { return {.time = manifest.is_reducer()}; }

  std::size_t get_partial_bytes(const Region& output_region) const override {
    return manifest.state_count * output_region.get_cell_count() * sizeof(double);
  }

  Status merge_partials(const Region& output_region, MutableByteSpan left,
                        ByteSpan right) const override {
    NEARCUT_ASSIGN_OR_RETURN(
        sandbox::PooledProcess pooled,
        pool->acquire_process(program, 2 * manifest.state_count * kCopiedCellCount,
                              /*is_reserved=*/false));
    const std::int64_t cell_count = output_region.get_cell_count();
    for (std::int64_t cell = 0; cell < cell_count; cell += kCopiedCellCount) {
      NEARCUT_RETURN_IF_ERROR(merge_cells(*pooled.process,
                                          std::min(kCopiedCellCount, cell_count - cell), cell_count,
                                          reinterpret_cast<double*>(left.data()) + cell,
                                          reinterpret_cast<const double*>(right.data()) + cell));
    }
    pool->release_process(std::move(pooled));
    return {};
  }

  FilterManifest manifest;
  Grid input_grid;
  std::vector<std::size_t> input_indices;
  std::shared_ptr<const sandbox::Program> program;
  std::shared_ptr<sandbox::ProcessPool> pool;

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

/// Collects decoded rows in shared memory, and calls the process for each batch of them.
class RegisteredFilter final : public Filter {
 public:
  explicit RegisteredFilter(const RegisteredPlan& plan)
      : plan_(plan), manifest_(plan.manifest), output_buffer_(plan.get_output_schema()) {}
  ~RegisteredFilter() override { plan_.pool->release_process(std::move(pooled_)); }

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    region_ = output_region;
    source_region_ = add_halo(region_, plan_.input_grid, manifest_.halo);
    layout_ = SharedLayout(manifest_, region_, source_region_);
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
    std::fill(values_ + layout_.inputs.offset, values_ + layout_.outputs.offset, kNan);
    std::fill(values_ + layout_.state.offset, values_ + layout_.value_count, 0);
    write_coordinates(*plan_.input_grid.lat, region_.lat, values_ + layout_.latitude_offset);
    write_coordinates(*plan_.input_grid.lon, region_.lon, values_ + layout_.longitude_offset);
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    const std::int64_t halo = manifest_.halo;
    // The first and last buffer of a time step also supply the missing rows beyond the axis.
    IndexRange rows = input.lat;
    if (rows.begin == source_region_.lat.begin) {
      rows.begin = region_.lat.begin - halo;
      start_batch(region_.lat.begin);
    }
    if (rows.end == source_region_.lat.end) {
      rows.end = region_.lat.end + halo;
    }
    for (std::int64_t row = rows.begin; row < rows.end; ++row) {
      write_input_row(input, row);
      if (row + 1 == batch_.end + halo) {
        NEARCUT_RETURN_IF_ERROR(process_batch(input.time_index, output));
        keep_halo_rows();
        start_batch(batch_.end);
      }
    }
    return {};
  }

  Status finalize(BufferSink& output) override {
    for (start_batch(region_.lat.begin); manifest_.is_reducer() && !batch_.empty();
         start_batch(batch_.end)) {
      NEARCUT_RETURN_IF_ERROR(pooled_.process->call_filter(
          Request::finalize,
          {batch_.size(), region_.lon.size(), get_batch_state(), layout_.outputs}));
      NEARCUT_RETURN_IF_ERROR(write_output_rows(region_.time.begin, output));
    }
    return {};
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
      first_cell[index - range.begin] =
          axis.is_periodic || index == wrapped_index ? axis.values[wrapped_index] : kNan;
    }
  }

  void start_batch(std::int64_t first_row) {
    batch_ = intersect_ranges({first_row, first_row + layout_.batch_row_count}, region_.lat);
  }

  PlaneSet get_batch_state() const {
    return layout_.state.shift_origin(batch_.begin - region_.lat.begin);
  }

  /// Replaces missing and padding cells, which may hold bytes of other queries, with NaN.
  void write_input_row(const Buffer& input, std::int64_t row) {
    const PlaneSet planes =
        layout_.inputs.shift_origin(row - batch_.begin + manifest_.halo, layout_.margin);
    for (std::int64_t index = 0; index < manifest_.input_count; ++index) {
      const std::span cells(values_ + planes.get_offset(index), input.get_row_stride());
      if (input.lat.contains(row)) {
        unpack_column_with_fill(get_buffer_row(input, plan_.input_indices[index], row), kNan,
                                cells);
      } else {
        std::ranges::fill(cells, kNan);
      }
    }
  }

  void keep_halo_rows() {
    const PlaneSet& planes = layout_.inputs;
    for (std::int64_t index = 0; index < manifest_.input_count; ++index) {
      std::copy(values_ + planes.get_offset(index, batch_.size()),
                values_ + planes.get_offset(index, batch_.size() + 2 * manifest_.halo),
                values_ + planes.get_offset(index));
    }
  }

  Status process_batch(std::int64_t time_index, BufferSink& output) {
    const std::int64_t first_column = layout_.margin + region_.lon.begin - source_region_.lon.begin;
    const sandbox::BlockLayout block{
        .row_count = batch_.size(),
        .column_count = region_.lon.size(),
        .inputs = layout_.inputs.shift_origin(manifest_.halo, first_column),
        .outputs = manifest_.is_reducer() ? get_batch_state() : layout_.outputs,
        .latitude_offset = layout_.latitude_offset + batch_.begin - region_.lat.begin,
        .longitude_offset = layout_.longitude_offset,
        .time = plan_.input_grid.time->values[time_index],
        .level = plan_.input_grid.level->values[region_.level_index]};
    NEARCUT_RETURN_IF_ERROR(pooled_.process->call_filter(Request::process, block));
    return manifest_.is_reducer() ? Status() : write_output_rows(time_index, output);
  }

  Status write_output_rows(std::int64_t time_index, BufferSink& output) {
    const std::int64_t stride = layout_.outputs.row_stride;
    const std::int64_t row_count = divide_rounding_up(kCopiedCellCount, stride);
    for (std::int64_t row = batch_.begin; row < batch_.end; row += row_count) {
      const IndexRange rows = intersect_ranges({row, row + row_count}, batch_);
      for (std::int64_t index = 0; index < std::ssize(manifest_.outputs); ++index) {
        const MutableColumn column = output_buffer_.get_column(index);
        const std::span validity(column.validity, rows.size() * stride / kCellsPerValidityWord);
        set_all_valid(region_.lon.size(), validity);
        std::copy_n(values_ + layout_.outputs.get_offset(index, row - batch_.begin),
                    rows.size() * stride, static_cast<double*>(column.values));
        select_stored_range({.values = column.values, .validity = column.validity}, kFiniteValues,
                            {}, validity);
      }
      NEARCUT_RETURN_IF_ERROR(output_buffer_.write_rows(time_index, rows, output));
    }
    return {};
  }

  const RegisteredPlan& plan_;
  const FilterManifest& manifest_;
  OutputBuffer output_buffer_;
  Region region_;
  Region source_region_;
  SharedLayout layout_;
  /// The maximum over all regions, which the driver measures before the first init().
  std::int64_t max_value_count_ = 0;
  sandbox::PooledProcess pooled_;
  double* values_ = nullptr;
  /// The output rows of the next call.
  IndexRange batch_;
};

std::unique_ptr<Filter> RegisteredPlan::create_filter() const {
  return std::make_unique<RegisteredFilter>(*this);
}

Result<std::vector<std::size_t>> select_inputs(const FilterManifest& manifest, const Schema& schema,
                                               const std::vector<std::string>& names) {
  std::vector<std::size_t> indices;
  if (names.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(indices, select_variables(schema, names));
  }
  for (const std::string& name : names) {
    NEARCUT_ASSIGN_OR_RETURN(indices.emplace_back(), find_variable(schema, name));
  }
  if (std::ssize(indices) != manifest.input_count) {
    return make_error(ErrorCode::invalid_argument,
                      "filter '{}' has input_count={}, but {} variables are selected; list its "
                      "inputs in its 'variables'",
                      manifest.name, manifest.input_count, indices.size());
  }
  return indices;
}

Schema describe_outputs(const FilterManifest& manifest, Schema schema,
                        const StreamVariable& source) {
  constexpr std::string_view kPlaceholder = "{input}";
  const std::string source_units = get_text_attribute(source, "units");
  schema.variables.clear();
  for (const FilterManifest::Output& output : manifest.outputs) {
    std::string units = output.units == kPlaceholder ? "" : output.units;
    if (const std::size_t offset = units.find(kPlaceholder); offset != std::string::npos) {
      units.replace(offset, kPlaceholder.size(),
                    source_units.empty() ? "1" : parenthesize_units(source_units));
    }
    schema.variables.push_back(make_related_variable(source, output.suffix, output.title, units));
    schema.variables.back().is_output = true;
  }
  if (manifest.is_reducer()) {
    schema.grid.time = std::make_shared<Axis>(make_reduced_axis(*schema.grid.time));
    schema.time_boundaries.resize(1);
  }
  return schema;
}

std::vector<double> read_parameter_values(const FilterManifest& manifest,
                                          JsonObjectReader& reader) {
  std::vector<double> values;
  values.reserve(manifest.parameters.size());
  for (const auto& [name, default_value] : manifest.parameters) {
    values.push_back(default_value ? reader.get_optional<double>(name).value_or(*default_value)
                                   : reader.get_required<double>(name));
  }
  return values;
}

}  // namespace

FilterDefinition define_registered_filter(const FilterManifest& manifest, std::int64_t version,
                                          const sandbox::CodeLoader& load_code,
                                          const std::shared_ptr<sandbox::ProcessPool>& pool) {
  const auto create_plan =
      [=](const FilterArguments& arguments) -> Result<std::unique_ptr<FilterPlan>> {
    const Schema& input = arguments.input_schema;
    const std::vector<std::string> names = read_variable_names(arguments.parameters);
    const sandbox::ProcessOptions options{manifest.name, manifest.code_bytes, manifest.memory_bytes,
                                          read_parameter_values(manifest, arguments.parameters)};
    NEARCUT_RETURN_IF_ERROR(arguments.parameters.check_members());
    if (manifest.halo > 0) {
      NEARCUT_RETURN_IF_ERROR(check_horizontal_axes(input.grid, manifest.name));
    }
    NEARCUT_ASSIGN_OR_RETURN(auto indices, select_inputs(manifest, input, names));
    auto plan = std::make_unique<RegisteredPlan>(
        describe_outputs(manifest, input, input.variables[indices.front()]), manifest);
    plan->input_grid = input.grid;
    plan->input_indices = std::move(indices);
    plan->program = std::make_shared<sandbox::Program>(sandbox::Program{options, load_code});
    plan->pool = pool;
    return plan;
  };
  return {manifest.name, create_plan, read_variable_names, manifest.code_sha256, version};
}

}  // namespace nearcut
