#include "plan/inputs/join_filter.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "filters/common/joined_columns.h"
#include "plan/inputs/input_stream.h"
#include "plan/inputs/join_plan.h"
#include "stream/nesting_filter.h"

namespace nearcut {
namespace {

template <typename T>
void gather_cells(const Column& source, std::span<const std::int32_t> offsets,
                  MutableColumn target) {
  std::fill_n(target.validity, get_row_word_count(std::ssize(offsets)), 0);
  for (std::int64_t x = 0; x < std::ssize(offsets); ++x) {
    static_cast<T*>(target.values)[x] = static_cast<const T*>(source.values)[offsets[x]];
    set_bit_if(get_bit(source.validity, offsets[x]), target.validity, x);
  }
}

/// Sets the bits of the cells of a table that are neither NaN nor `fill_value`.
template <typename T>
void mark_valid_cells(std::span<const T> values, std::optional<std::int64_t> fill_value,
                      std::span<std::uint64_t> validity) {
  std::ranges::fill(validity, 0);
  for (std::int64_t x = 0; x < std::ssize(values); ++x) {
    if constexpr (std::is_floating_point_v<T>) {
      set_bit_if(!std::isnan(values[x]), validity.data(), x);
    } else {
      set_bit_if(fill_value != static_cast<std::int64_t>(values[x]), validity.data(), x);
    }
  }
}

/// Copies each time step of the input into a plane that has the rows and columns of the stream's
/// region, and passes the rows of that plane on by pointer. The plane of a series is one cell.
class JoinFilter final : public NestingFilter, private BufferSink {
 public:
  explicit JoinFilter(const JoinPlan& plan)
      : plan_(plan),
        input_(plan.get_input()),
        match_(plan.get_match()),
        resident_steps_(plan.get_resident_steps()),
        first_column_(plan.get_first_column()),
        is_uniform_(plan.get_output_schema().variables[first_column_].is_uniform),
        joined_(plan.get_variable_indices().size()) {
    for (const std::size_t index : plan.get_variable_indices()) {
      variables_.push_back(
          {.index = index,
           .source_column = input_.table ? variables_.size() : input_.plan->result_columns[index],
           .type = plan.get_source_type(variables_.size()),
           .uniform = UniformColumn(
               plan.get_output_schema().variables[first_column_ + variables_.size()])});
    }
  }

  void set_environment(WorkEnvironment& environment) { environment_ = &environment; }

  std::size_t get_nested_memory_bytes(const Region& output_region) const override {
    std::size_t byte_count = 0;
    if (!input_.table) {
      for (const Region& region : plan_.list_input_regions(output_region)) {
        byte_count = std::max(byte_count, InputStream::kMemoryBytes +
                                              get_plan_region_memory_bytes(*input_.plan, region));
      }
    }
    return byte_count;
  }

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    const Region cells = get_plane_region(output_region);
    const auto plane_count = std::max<std::int64_t>(std::ssize(resident_steps_), 1);
    for (Variable& variable : variables_) {
      variable.planes = allocate_column(
          variable.type, plane_count * cells.lat.size() * get_row_stride(cells.lon.size()), arena);
      variable.packings = arena.allocate_array<PlanePacking>(plane_count);
      if (is_uniform_) {
        variable.uniform.allocate_scratch(output_region, arena);
      }
      variable.table_validity = arena.allocate_array<std::uint64_t>(
          input_.table ? get_row_word_count(input_.schema.grid.lon->size()) : 0);
    }
    column_offsets_ = arena.allocate_array<std::int32_t>(cells.lon.size());
    no_cells_ = allocate_bitmap(output_region, arena);
  }

  Status init(const Region& output_region) override {
    // Consecutive regions often differ only in time. The arena then returns the same memory.
    const Region previous = std::exchange(region_, output_region);
    const bool has_planes = previous.lat == region_.lat && previous.lon == region_.lon &&
                            match_.level[previous.level_index] == match_.level[region_.level_index];
    if (!has_planes) {
      NEARCUT_RETURN_IF_ERROR(prepare_planes());
    }
    if (resident_steps_.empty() && !input_.table) {
      stream_.emplace(*input_.plan, plan_.list_input_regions(region_, loaded_step_),
                      static_cast<BufferSink&>(*this), *environment_);
    }
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    const std::int32_t step = match_.time[input.time_index];
    if (resident_steps_.empty() && step != GridMatch::kNoCell && step != loaded_step_) {
      NEARCUT_RETURN_IF_ERROR(load_step(step));
    }
    const std::int64_t plane_index = find_plane(step).value_or(0);
    const std::int64_t row = is_uniform_ ? cells_.lat.begin : input.lat.begin;
    for (std::size_t index = 0; index < variables_.size(); ++index) {
      Variable& variable = variables_[index];
      const MutableColumn cells = get_plane_row(variable, plane_index, row);
      Column column{.type = variable.type, .values = cells.values, .validity = no_cells_.data()};
      if (step != GridMatch::kNoCell) {
        column.scale = variable.packings[plane_index].scale;
        column.offset = variable.packings[plane_index].offset;
        column.validity = cells.validity;
      }
      joined_[index] = is_uniform_ ? variable.uniform.repeat_first_cell(column) : column;
    }
    return write_joined_buffer(input, first_column_, joined_, columns_, output);
  }

  Status end_input(BufferSink&) override {
    Status status;
    if (stream_) {
      awaited_step_ = GridMatch::kNoCell;
      status = stream_->resume_stream();
      stream_.reset();
    }
    return status;
  }

 private:
  struct PlanePacking {
    double scale = 1;
    double offset = 0;
  };

  struct Variable {
    /// In the input's schema.
    std::size_t index;
    /// In the buffers that write_buffer() receives.
    std::size_t source_column;
    DataType type;
    UniformColumn uniform;
    MutableColumn planes;
    std::span<PlanePacking> packings;
    std::span<std::uint64_t> table_validity;
  };

  [[nodiscard]] Region get_plane_region(Region region) const {
    if (is_uniform_) {
      region.lat.end = region.lat.begin + 1;
      region.lon.end = region.lon.begin + 1;
    }
    return region;
  }

  [[nodiscard]] std::optional<std::int64_t> find_plane(std::int64_t step) const {
    if (resident_steps_.empty()) {
      return step == awaited_step_ ? std::optional(0) : std::nullopt;
    }
    const auto entry = std::ranges::lower_bound(resident_steps_, step);
    return entry != resident_steps_.end() && *entry == step
               ? std::optional(entry - resident_steps_.begin())
               : std::nullopt;
  }

  [[nodiscard]] MutableColumn get_plane_row(const Variable& variable, std::int64_t plane_index,
                                            std::int64_t row) const {
    const std::int64_t cell = (plane_index * cells_.lat.size() + row - cells_.lat.begin) *
                              get_row_stride(cells_.lon.size());
    return {
        static_cast<std::byte*>(variable.planes.values) + cell * get_element_bytes(variable.type),
        variable.planes.validity + cell / kCellsPerValidityWord};
  }

  Status prepare_planes() {
    table_values_ = input_.table ? input_.table->find_values() : nullptr;
    if (input_.table ? !table_values_ : environment_ == nullptr) {
      return make_error(ErrorCode::internal, "the values of input '{}' are not available",
                        input_.name);
    }
    cells_ = get_plane_region(region_);
    window_ = plan_.find_window(cells_);
    loaded_step_ = GridMatch::kNoCell;
    for (std::int64_t x = 0; x < cells_.lon.size(); ++x) {
      column_offsets_[x] = static_cast<std::int32_t>(
          match_.lon[wrap_index(cells_.lon.begin + x, std::ssize(match_.lon))] -
          window_.region.lon.begin);
    }
    std::ranges::fill(no_cells_, 0);
    for (Variable& variable : variables_) {
      if (is_uniform_) {
        variable.uniform.init(region_);
      }
      // A step without a match must not expose earlier contents of the memory.
      std::memset(
          variable.planes.values, 0,
          cells_.lat.size() * get_row_stride(cells_.lon.size()) * get_element_bytes(variable.type));
    }
    if (resident_steps_.empty()) {
      return {};
    }
    for (const Region& region : plan_.list_input_regions(cells_)) {
      NEARCUT_RETURN_IF_ERROR(input_.table
                                  ? copy_table_region(region)
                                  : stream_plan_region(*input_.plan, region, *this, *environment_));
    }
    return {};
  }

  Status load_step(std::int32_t step) {
    awaited_step_ = step;
    Region region = window_.region;
    region.time = {step, step + 1};
    NEARCUT_RETURN_IF_ERROR(stream_ ? stream_->resume_stream() : copy_table_region(region));
    if (loaded_step_ != step) {
      return make_error(ErrorCode::internal, "input '{}' did not deliver its step {}", input_.name,
                        step);
    }
    return {};
  }

  Status copy_table_region(const Region& region) {
    for (Region rest = region; !rest.time.empty(); ++rest.time.begin) {
      for (rest.lat = region.lat; !rest.lat.empty(); ++rest.lat.begin) {
        table_columns_.clear();
        for (const Variable& variable : variables_) {
          const std::byte* values =
              table_values_->data() + input_.table->get_offset(variable.index, rest);
          visit_data_type(variable.type, [&]<typename T>(T) {
            mark_valid_cells(std::span(reinterpret_cast<const T*>(values), rest.lon.size()),
                             input_.schema.variables[variable.index].fill_value,
                             variable.table_validity);
          });
          table_columns_.push_back({.type = variable.type,
                                    .values = values,
                                    .validity = variable.table_validity.data()});
        }
        NEARCUT_RETURN_IF_ERROR(write_buffer(
            {rest.time.begin, {rest.lat.begin, rest.lat.begin + 1}, rest.lon, table_columns_}));
      }
    }
    return {};
  }

  /// Receives the cells of the input.
  Status write_buffer(const Buffer& buffer) override {
    const std::optional<std::int64_t> plane_index = find_plane(buffer.time_index);
    if (!plane_index) {
      return {};
    }
    const auto rows = std::span(match_.lat).subspan(cells_.lat.begin, cells_.lat.size());
    const auto find_row = [&](std::int64_t input_row) {
      return cells_.lat.begin + (std::ranges::lower_bound(rows, input_row) - rows.begin());
    };
    for (const Variable& variable : variables_) {
      const Column& column = buffer.columns[variable.source_column];
      variable.packings[*plane_index] = {column.scale, column.offset};
      for (std::int64_t row = find_row(buffer.lat.begin), end = find_row(buffer.lat.end); row < end;
           ++row) {
        copy_row(get_buffer_row(buffer, variable.source_column, match_.lat[row]),
                 get_plane_row(variable, *plane_index, row));
      }
    }
    if (buffer.lat.end < window_.region.lat.end || !resident_steps_.empty()) {
      return {};
    }
    loaded_step_ = awaited_step_;
    return stream_ ? stream_->pause_stream() : Status();
  }

  void copy_row(const Column& source, MutableColumn target) const {
    if (window_.has_same_columns) {
      std::memcpy(target.values, source.values, cells_.lon.size() * get_element_bytes(source.type));
      std::copy_n(source.validity, get_row_word_count(cells_.lon.size()), target.validity);
    } else {
      visit_data_type(source.type,
                      [&]<typename T>(T) { gather_cells<T>(source, column_offsets_, target); });
    }
  }

  const JoinPlan& plan_;
  const PlannedInput& input_;
  const GridMatch& match_;
  const std::vector<std::int32_t>& resident_steps_;
  const std::size_t first_column_;
  const bool is_uniform_;
  WorkEnvironment* environment_ = nullptr;
  std::shared_ptr<const Block> table_values_;
  std::vector<Variable> variables_;

  Region region_;
  /// The cells of `region_` that a plane holds.
  Region cells_;
  JoinPlan::Window window_;
  /// For each column of a plane, its offset in a row of the window.
  std::span<std::int32_t> column_offsets_;
  std::span<std::uint64_t> no_cells_;
  /// Without resident steps: the input step that the only plane holds, and the one that it gets.
  std::int32_t loaded_step_ = GridMatch::kNoCell;
  std::int32_t awaited_step_ = GridMatch::kNoCell;

  std::vector<Column> table_columns_;
  std::vector<Column> joined_;
  std::vector<Column> columns_;
  /// Is last, because it calls write_buffer() until it is destroyed.
  std::optional<InputStream> stream_;
};

}  // namespace

std::unique_ptr<Filter> create_join_filter(const JoinPlan& plan) {
  return std::make_unique<JoinFilter>(plan);
}

void connect_join_filter(WorkEnvironment& environment, Filter& filter) {
  if (auto* join = dynamic_cast<JoinFilter*>(&filter)) {
    join->set_environment(environment);
  }
}

}  // namespace nearcut
