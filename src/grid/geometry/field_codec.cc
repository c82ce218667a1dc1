#include "grid/geometry/field_codec.h"

#include <zstd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <vector>

#include "grid/geometry/extent.h"

namespace nearcut {
namespace {

/// The largest total degree of a polynomial, plus 1.
constexpr std::int64_t kMaxOrder = 10;
constexpr int kCompressionLevel = 3;
constexpr double kMaxQuantumCount = 0x1p50;

/// What a residual counts.
enum class ResidualUnit : std::uint8_t { quantum, float32_ulp, float64_ulp };

struct FieldHeader {
  double quantum = 0;
  /// NaN unless predictions are wrapped.
  double first_longitude = std::numeric_limits<double>::quiet_NaN();
  ResidualUnit unit = ResidualUnit::quantum;
  std::uint8_t order = 0;
  /// 1 if the residuals are differenced along both axes.
  std::uint8_t is_differenced = 0;
  /// The bytes per residual. With 0, all residuals are 0.
  std::uint8_t plane_count = 0;
  std::uint32_t reserved = 0;
};
static_assert(sizeof(FieldHeader) == 24);

/// Indexed by the degree along rows, then along columns.
using Coefficients = std::array<std::array<double, kMaxOrder>, kMaxOrder>;
using Residuals = std::vector<std::uint64_t>;

/// Returns the discrete orthogonal (Gram) polynomials on `size` points, one row per degree.
std::vector<double> compute_basis(std::int64_t size, std::int64_t order) {
  std::vector<double> basis(order * size, 1);
  const auto count = static_cast<double>(size);
  for (std::int64_t degree = 1; degree < order; ++degree) {
    const auto square = static_cast<double>((degree - 1) * (degree - 1));
    const double factor = square * (count * count - square) / ((4 * square - 1) * count * count);
    for (std::int64_t index = 0; index < size; ++index) {
      const double argument = static_cast<double>(2 * index + 1 - size) / count;
      basis[degree * size + index] = degree == 1 ? argument
                                                 : argument * basis[(degree - 1) * size + index] -
                                                       factor * basis[(degree - 2) * size + index];
    }
  }
  return basis;
}

void predict_values(const FieldHeader& header, const Coefficients& coefficients, FieldShape shape,
                    std::span<double> values) {
  const auto [row_count, column_count] = shape;
  const std::vector<double> row_basis = compute_basis(row_count, header.order);
  const std::vector<double> column_basis = compute_basis(column_count, header.order);
  std::ranges::fill(values, 0);
  for (std::int64_t row = 0; row < row_count; ++row) {
    for (std::int64_t degree = 0; degree < header.order; ++degree) {
      double factor = 0;
      for (std::int64_t row_degree = 0; row_degree + degree < header.order; ++row_degree) {
        factor += coefficients[row_degree][degree] * row_basis[row_degree * row_count + row];
      }
      for (std::int64_t column = 0; column < column_count; ++column) {
        values[row * column_count + column] +=
            factor * column_basis[degree * column_count + column];
      }
    }
  }
  if (!std::isnan(header.first_longitude)) {
    for (double& value : values) {
      value = wrap_longitude(value, header.first_longitude);
    }
  }
}

/// Returns the least-squares polynomial, and sets `order` so that it omits only terms whose root
/// mean square is below `noise`.
Coefficients fit_polynomial(std::span<const double> values, FieldShape shape, double noise,
                            std::uint8_t& order) {
  const auto [row_count, column_count] = shape;
  const std::vector<double> row_basis = compute_basis(row_count, kMaxOrder);
  const std::vector<double> column_basis = compute_basis(column_count, kMaxOrder);
  const auto sum_products = [](const double* left, const double* right, std::int64_t count) {
    double sum = 0;
    for (std::int64_t index = 0; index < count; ++index) {
      sum += left[index] * right[index];
    }
    return sum;
  };
  Coefficients coefficients{};
  std::vector<double> row_sums(row_count);
  order = 1;
  for (std::int64_t degree = 0; degree < std::min(kMaxOrder, column_count); ++degree) {
    const double* columns = &column_basis[degree * column_count];
    for (std::int64_t row = 0; row < row_count; ++row) {
      row_sums[row] = sum_products(&values[row * column_count], columns, column_count);
    }
    for (std::int64_t row_degree = 0; row_degree < std::min(kMaxOrder - degree, row_count);
         ++row_degree) {
      const double* rows = &row_basis[row_degree * row_count];
      const double norm =
          sum_products(rows, rows, row_count) * sum_products(columns, columns, column_count);
      const double coefficient = sum_products(row_sums.data(), rows, row_count) / norm;
      coefficients[row_degree][degree] = coefficient;
      if (std::abs(coefficient) * std::sqrt(norm / static_cast<double>(values.size())) > noise) {
        order = std::max(order, static_cast<std::uint8_t>(row_degree + degree + 1));
      }
    }
  }
  return coefficients;
}

std::uint64_t get_value_bits(ResidualUnit unit, double value) {
  return unit == ResidualUnit::float32_ulp ? std::bit_cast<std::uint32_t>(static_cast<float>(value))
                                           : std::bit_cast<std::uint64_t>(value);
}

double add_residual(const FieldHeader& header, double prediction, std::uint64_t residual) {
  if (header.unit == ResidualUnit::quantum) {
    return prediction + static_cast<double>(static_cast<std::int64_t>(residual)) * header.quantum;
  }
  const std::uint64_t bits = get_value_bits(header.unit, prediction) + residual;
  return header.unit == ResidualUnit::float32_ulp
             ? std::bit_cast<float>(static_cast<std::uint32_t>(bits))
             : std::bit_cast<double>(bits);
}

void difference_residuals(Residuals& residuals, std::int64_t column_count) {
  for (std::int64_t index = std::ssize(residuals) - 1; index >= column_count; --index) {
    residuals[index] -= residuals[index - column_count];
  }
  for (std::int64_t index = std::ssize(residuals) - 1; index > 0; --index) {
    residuals[index] -= index % column_count == 0 ? 0 : residuals[index - 1];
  }
}

void accumulate_residuals(Residuals& residuals, std::int64_t column_count) {
  for (std::int64_t first = 0; first < std::ssize(residuals); first += column_count) {
    std::uint64_t sum = 0;
    for (std::int64_t index = first; index < first + column_count; ++index) {
      sum += residuals[index];
      residuals[index] = sum + (first == 0 ? 0 : residuals[index - column_count]);
    }
  }
}

std::string serialize_field(FieldHeader header, const Coefficients& coefficients,
                            Residuals residuals) {
  std::uint64_t used_bits = 0;
  for (std::uint64_t& residual : residuals) {
    residual = (residual << 1) ^ (0 - (residual >> 63));
    used_bits |= residual;
  }
  header.plane_count = static_cast<std::uint8_t>((std::bit_width(used_bits) + 7) / 8);
  std::string encoded(as_string_view(std::as_bytes(std::span(&header, 1))));
  for (std::size_t degree = 0; degree < header.order; ++degree) {
    encoded +=
        as_string_view(std::as_bytes(std::span(coefficients[degree]).first(header.order - degree)));
  }
  std::vector<std::uint8_t> plane(residuals.size());
  std::string frame(ZSTD_compressBound(plane.size()), '\0');
  for (int plane_index = 0; plane_index < header.plane_count; ++plane_index) {
    std::ranges::transform(residuals, plane.begin(), [&](std::uint64_t residual) {
      return static_cast<std::uint8_t>(residual >> (8 * plane_index));
    });
    encoded += frame.substr(0, ZSTD_compress(frame.data(), frame.size(), plane.data(), plane.size(),
                                             kCompressionLevel));
  }
  return encoded;
}

/// Replaces `best` by a shorter encoding with this polynomial, if there is one.
void try_polynomial(std::span<const double> values, FieldShape shape, FieldHeader header,
                    const Coefficients& coefficients, std::string& best) {
  std::vector<double> predictions(values.size());
  predict_values(header, coefficients, shape, predictions);
  Residuals residuals(values.size());
  for (std::size_t index = 0; index < values.size(); ++index) {
    residuals[index] = header.unit == ResidualUnit::quantum
                           ? static_cast<std::uint64_t>(
                                 std::llrint((values[index] - predictions[index]) / header.quantum))
                           : get_value_bits(header.unit, values[index]) -
                                 get_value_bits(header.unit, predictions[index]);
  }
  for (header.is_differenced = 0; header.is_differenced < 2; ++header.is_differenced) {
    if (std::string encoded = serialize_field(header, coefficients, residuals);
        best.empty() || encoded.size() < best.size()) {
      best = std::move(encoded);
    }
    difference_residuals(residuals, shape.column_count);
  }
}

bool parse_field(ByteSpan encoded, FieldHeader& header, Coefficients& coefficients,
                 Residuals& residuals) {
  const auto read_bytes = [&](void* destination, std::size_t byte_count) {
    if (byte_count > encoded.size()) {
      return false;
    }
    std::memcpy(destination, encoded.data(), byte_count);
    encoded = encoded.subspan(byte_count);
    return true;
  };
  bool is_valid = read_bytes(&header, sizeof(header)) && header.order <= kMaxOrder &&
                  header.plane_count <= sizeof(std::uint64_t);
  for (std::size_t degree = 0; is_valid && degree < header.order; ++degree) {
    is_valid = read_bytes(coefficients[degree].data(), (header.order - degree) * sizeof(double));
  }
  if (!is_valid || header.plane_count == 0) {
    return is_valid;
  }
  std::vector<std::uint8_t> planes(header.plane_count * residuals.size());
  if (ZSTD_decompress(planes.data(), planes.size(), encoded.data(), encoded.size()) !=
      planes.size()) {
    return false;
  }
  for (std::size_t plane = 0; plane < header.plane_count; ++plane) {
    for (std::size_t index = 0; index < residuals.size(); ++index) {
      residuals[index] |= std::uint64_t{planes[plane * residuals.size() + index]} << (8 * plane);
    }
  }
  for (std::uint64_t& residual : residuals) {
    residual = (residual >> 1) ^ (0 - (residual & 1));
  }
  return true;
}

}  // namespace

std::string encode_field(std::span<const double> values, FieldShape shape,
                         const FieldPrecision& precision) {
  const bool is_finite = std::ranges::all_of(
      values, [](double value) { return std::abs(value) <= std::numeric_limits<float>::max(); });
  const bool is_float32 = std::ranges::all_of(values, [](double value) {
    return std::isnan(value) || (std::abs(value) <= std::numeric_limits<float>::max() &&
                                 static_cast<float>(value) == value);
  });
  double magnitude = 0;
  for (const double value : values) {
    magnitude = std::max(magnitude, std::abs(value));
  }
  FieldHeader header{.unit = is_float32 ? ResidualUnit::float32_ulp : ResidualUnit::float64_ulp};
  double resolution = std::ldexp(magnitude, is_float32 ? -24 : -49);
  if (!is_float32 && is_finite && magnitude < precision.quantum * kMaxQuantumCount) {
    header.unit = ResidualUnit::quantum;
    resolution = header.quantum = precision.quantum;
  }
  std::string best;
  try_polynomial(values, shape, header, {}, best);
  if (!is_finite) {
    return best;
  }
  std::vector<double> continuous(values.begin(), values.end());
  for (double& value : continuous) {
    if (precision.first_longitude && std::abs(value - values.front()) > 180) {
      value = wrap_longitude(value, values.front() - 180);
      header.first_longitude = *precision.first_longitude;
    }
  }
  const Coefficients coefficients =
      fit_polynomial(continuous, shape, resolution / 32, header.order);
  try_polynomial(values, shape, header, coefficients, best);
  return best;
}

void decode_field(ByteSpan encoded, FieldShape shape, std::span<double> values) {
  values = values.first(shape.get_value_count());
  FieldHeader header;
  Coefficients coefficients{};
  Residuals residuals(values.size());
  if (!parse_field(encoded, header, coefficients, residuals)) {
    std::ranges::fill(values, std::numeric_limits<double>::quiet_NaN());
    return;
  }
  if (header.is_differenced != 0) {
    accumulate_residuals(residuals, shape.column_count);
  }
  predict_values(header, coefficients, shape, values);
  for (std::size_t index = 0; index < values.size(); ++index) {
    values[index] = add_residual(header, values[index], residuals[index]);
  }
}

}  // namespace nearcut
