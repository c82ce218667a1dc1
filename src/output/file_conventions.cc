#include "output/file_conventions.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "grid/grid_mapping.h"

namespace nearcut {
namespace {

class FillingWriter final : public ResultWriter {
 public:
  FillingWriter(std::unique_ptr<ResultWriter> writer, std::vector<ResultVariable> variables)
      : writer_(std::move(writer)), variables_(std::move(variables)) {}

  Status write_buffer(const ResultBufferView& buffer) override {
    const ResultVariable& variable = variables_[buffer.header.variable_index];
    if (!is_floating_point(variable.type)) {
      return writer_->write_buffer(buffer);
    }
    return variable.type == DataType::float32 ? write_filled<float>(buffer, variable)
                                              : write_filled<double>(buffer, variable);
  }

  Status finish() override { return writer_->finish(); }
  Status sync() override { return writer_->sync(); }

 private:
  template <typename T>
  Status write_filled(const ResultBufferView& buffer, const ResultVariable& variable) {
    std::vector<T> values(buffer.values.size() / sizeof(T));
    std::memcpy(values.data(), buffer.values.data(), buffer.values.size());
    const auto fill_value = static_cast<T>(variable.fill_value.value_or(0));
    if (std::ranges::count(values, fill_value) > 0) {
      return make_error(ErrorCode::invalid_argument,
                        "variable '{}' has the valid value {}; choose another --missing-value",
                        variable.name, fill_value);
    }
    std::ranges::replace_if(values, [](T value) { return std::isnan(value); }, fill_value);
    return writer_->write_buffer({buffer.header, std::as_bytes(std::span(values))});
  }

  const std::unique_ptr<ResultWriter> writer_;
  const std::vector<ResultVariable> variables_;
};

}  // namespace

std::optional<ResultVariable> extract_grid_mapping(ResultDescription& description) {
  ResultVariable mapping{.name = "crs", .type = DataType::int32};
  std::erase_if(description.attributes, [&](const auto& entry) {
    return entry.first.starts_with(kGridMappingPrefix) &&
           mapping.attributes.emplace(entry.first.substr(kGridMappingPrefix.size()), entry.second)
               .second;
  });
  if (mapping.attributes.empty()) {
    return std::nullopt;
  }
  while (std::ranges::count(description.variables, mapping.name, &ResultVariable::name) > 0) {
    mapping.name += '_';
  }
  for (ResultVariable& variable : description.variables) {
    variable.attributes["grid_mapping"] = mapping.name;
  }
  return mapping;
}

Result<std::unique_ptr<ResultWriter>> open_filling_writer(ResultDescription description,
                                                          std::int64_t fill_value,
                                                          const WriterOpener& open_writer) {
  for (ResultVariable& variable : description.variables) {
    if (is_floating_point(variable.type)) {
      variable.fill_value = fill_value;
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(std::unique_ptr<ResultWriter> writer, open_writer(description));
  return std::make_unique<FillingWriter>(std::move(writer), std::move(description.variables));
}

}  // namespace nearcut
