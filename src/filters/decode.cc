// The filter `decode`. Values stay packed: it computes validity bitmaps and sets scale and offset.

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/simd_target.h"
#include "filters/common/column_kernels.h"
#include "filters/common/variables.h"
#include "filters/registry.h"
#include "stream/matchable_plan.h"

namespace nearcut {
namespace {

class DecodeFilter final : public Filter {
 public:
  explicit DecodeFilter(const Schema& input_schema)
      : variables_(input_schema.variables), bitmaps_(variables_.size()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    all_cells_ = allocate_bitmap(output_region, arena);
    for (std::span<std::uint64_t>& bitmap : bitmaps_) {
      bitmap = allocate_bitmap(output_region, arena);
    }
  }

  Status init(const Region& output_region) override {
    set_all_valid(output_region.lon.size(), all_cells_);
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    columns_.assign(input.columns.begin(), input.columns.end());
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      const StreamVariable& variable = variables_[index];
      if (variable.stored_variable == nullptr || columns_[index].values == nullptr) {
        continue;  // An earlier `decode` or the source has computed its validity.
      }
      const Packing& packing =
          variable.stored_variable->get_packing(variable.stored_time_offset + input.time_index);
      Column& column = columns_[index];
      column.scale = packing.scale;
      column.offset = packing.offset;
      // A reader supplies the validity where the stored bitmaps determine it.
      if (column.validity == nullptr) {
        column.validity = all_cells_.data();
        select_stored_range(column, {packing.valid_min, packing.valid_max}, packing.missing_values,
                            bitmaps_[index].first(get_word_count(input)));
        column.validity = bitmaps_[index].data();
      }
    }
    return output.write_buffer({input.time_index, input.lat, input.lon, columns_});
  }

 private:
  const std::vector<StreamVariable>& variables_;
  std::span<std::uint64_t> all_cells_;
  std::vector<std::span<std::uint64_t>> bitmaps_;
  std::vector<Column> columns_;
};

class DecodePlan final : public CellwisePlan<DecodePlan> {
 public:
  DecodePlan(const Schema& input_schema, Schema output_schema)
      : CellwisePlan(std::move(output_schema)), input_schema_(input_schema) {}

  bool has_equal_parameters(const DecodePlan&) const { return true; }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<DecodeFilter>(input_schema_);
  }

  double get_nanoseconds_per_input_cell() const override {
    return 0.02 * static_cast<double>(input_schema_.variables.size());
  }

 private:
  const Schema& input_schema_;
};

/// Chooses a fill value that no time step uses for a valid cell, if any cell can be missing.
void choose_flag_fill_value(const DatasetVariable& stored, StreamVariable& variable) {
  const ValueRange type_range = visit_data_type(stored.stored_type, []<typename T>(T) {
    return ValueRange{static_cast<double>(std::numeric_limits<T>::lowest()),
                      static_cast<double>(std::numeric_limits<T>::max())};
  });
  std::vector<double> candidates = stored.packings.front().missing_values;
  candidates.push_back(type_range.inclusive_min);
  candidates.push_back(type_range.inclusive_max);
  for (const double candidate : candidates) {
    const auto is_missing = [&](const Packing& packing) {
      return packing.is_missing_value(candidate);
    };
    if (type_range.contains(candidate) && candidate < 0x1p63 &&
        std::floor(candidate) == candidate && std::ranges::all_of(stored.packings, is_missing)) {
      variable.fill_value = static_cast<std::int64_t>(candidate);
      return;
    }
  }
  if (std::ranges::any_of(stored.packings, [&](const Packing& packing) {
        return !packing.missing_values.empty() || packing.valid_min > type_range.inclusive_min ||
               packing.valid_max < type_range.inclusive_max;
      })) {
    ensure_fill_value(variable);
  } else if (const std::size_t bytes = get_element_bytes(stored.stored_type);
             bytes == 2 || bytes == 4) {
    // NetCDF readers take the type's default fill value for missing, but here it is valid.
    variable.output_type = bytes == 2 ? DataType::int32 : DataType::int64;
  }
}

void describe_decoded_variable(StreamVariable& variable) {
  const DatasetVariable& stored = *variable.stored_variable;
  variable.stored_variable = nullptr;
  variable.stored_time_offset = 0;
  if (stored.is_result) {
    variable.fill_value = stored.result_fill_value;
  } else if (stored.is_flag) {
    choose_flag_fill_value(stored, variable);
  }
}

FilterPlanResult create_decode_plan(const FilterArguments& arguments) {
  // Every chain starts with `decode`, so this precedes the first call of any filter kernel.
  NEARCUT_RETURN_IF_ERROR(apply_simd_target_variable());
  Schema schema = arguments.input_schema;
  for (StreamVariable& variable : schema.variables) {
    if (variable.stored_variable != nullptr) {
      arguments.normal_form.add_values("variable", variable.lineage.input_index,
                                       variable.stored_variable->name, variable.column_type);
      describe_decoded_variable(variable);
    }
  }
  return std::make_unique<DecodePlan>(arguments.input_schema, std::move(schema));
}

LogicalFilter parse_decode(JsonObjectReader& /*parameters*/) {
  return {.traits = {.decodes_values = true, .is_cellwise = true},
          .create_plan = create_decode_plan};
}

}  // namespace

FilterDefinition define_decode_filter() { return {"decode", parse_decode}; }

}  // namespace nearcut
