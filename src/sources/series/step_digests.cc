#include "sources/series/step_digests.h"

#include <bit>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/mix_bits.h"
#include "sources/cf/int64_validity.h"

namespace nearcut {
namespace {

/// Returns the part of `element` that its conversion to double loses.
template <typename T>
std::int64_t get_rounding_error(T element) {
  if constexpr (std::is_same_v<T, std::int64_t>) {
    return static_cast<std::int64_t>(static_cast<ExactNumber>(element) -
                                     static_cast<double>(element));
  }
  return 0;
}

template <typename T>
bool is_missing_element(T element, const ValueDecoding& decoding) {
  if constexpr (std::is_same_v<T, std::int64_t>) {
    return element == decoding.fill_value || is_missing_int64(decoding.packing, element);
  } else if constexpr (std::is_integral_v<T>) {
    return std::int64_t{element} == decoding.fill_value ||
           decoding.packing.is_missing_value(element);
  } else {
    return decoding.packing.is_missing_value(element);
  }
}

std::uint64_t hash_cell(std::uint64_t cell_index, double value, std::int64_t rounding_error) {
  // Adding 0 turns -0 into +0.
  return mix_bits(mix_bits(mix_bits(1, cell_index), std::bit_cast<std::uint64_t>(value + 0.0)),
                  rounding_error);
}

template <typename T>
std::uint64_t hash_row(ByteSpan row, const ValueDecoding& decoding, std::int64_t cell_index) {
  const Packing& packing = decoding.packing;
  std::uint64_t sum = 0;
  for (std::size_t offset = 0; offset < row.size(); offset += sizeof(T), ++cell_index) {
    T element;
    std::memcpy(&element, &row[offset], sizeof(T));
    if (!is_missing_element(element, decoding)) {
      sum += hash_cell(cell_index, static_cast<double>(element) * packing.scale + packing.offset,
                       decoding.is_integer ? get_rounding_error(element) : 0);
    }
  }
  return sum;
}

}  // namespace

std::string format_digest_query(const std::string& dataset_name, const Json& selection) {
  return format_json({{"dataset", dataset_name},
                      {"version", selection.at("version")},
                      {"dtype", "float64"},
                      {"box", {{"time", selection.at("time")}}},
                      {"variables", selection.at("variables")}});
}

void StepDigests::add_cells(std::size_t variable_index, DataType type,
                            const ValueDecoding& decoding, const Region& region, ByteSpan values) {
  const std::size_t row_bytes = region.lon.size() * get_element_bytes(type);
  for (std::int64_t time_index = region.time.begin; time_index < region.time.end; ++time_index) {
    std::uint64_t sum = 0;
    for (std::int64_t row = region.lat.begin; row < region.lat.end; ++row) {
      const std::int64_t first_cell_index =
          (region.level_index * lat_size_ + row) * lon_size_ + region.lon.begin;
      sum += visit_data_type(type, [&]<typename T>(T) {
        return hash_row<T>(values.first(row_bytes), decoding, first_cell_index);
      });
      values = values.subspan(row_bytes);
    }
    get_digest(variable_index, time_index) += sum;
  }
}

}  // namespace nearcut
