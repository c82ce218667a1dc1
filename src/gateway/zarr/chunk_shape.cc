#include "gateway/zarr/chunk_shape.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <numeric>

#include "base/bytes.h"

namespace nearcut {
namespace {

// In revision 1 the cell count of a chunk is a multiple of 16. In a later revision it is odd, so
// that no element size can make its bytes such a multiple, and its residue names the revision.
constexpr std::int64_t kFirstRevisionDivisor = 16;
constexpr std::int64_t kPrime = kRevisionPeriod + 1;
/// A request costs about as much as this many cells.
constexpr double kRequestCellCount = 200'000;

std::int64_t invert_modulo_prime(std::int64_t value) {
  std::int64_t inverse = 1;
  value %= kPrime;
  for (std::int64_t exponent = kPrime - 2; exponent > 0; exponent /= 2) {
    inverse = exponent % 2 == 1 ? inverse * value % kPrime : inverse;
    value = value * value % kPrime;
  }
  return inverse;
}

ArrayShape choose_first_shape(const ChunkShapeRequest& request) {
  for (ArrayShape shape = request.preferred_shape;;) {
    ArrayShape padded = shape;
    while (count_cells(padded) % kFirstRevisionDivisor != 0) {
      ++*std::ranges::max_element(padded);
    }
    if (count_cells(padded) <= request.max_cell_count) {
      return padded;
    }
    std::int64_t& longest = *std::ranges::max_element(shape);
    longest = divide_rounding_up(longest, std::int64_t{2});
  }
}

/// Returns the cost of reading the whole array.
double estimate_read_cost(const ArrayShape& array_shape, const ArrayShape& chunk_shape) {
  double cost = static_cast<double>(count_cells(chunk_shape)) + kRequestCellCount;
  for (std::size_t axis = 0; axis < array_shape.size(); ++axis) {
    cost *= static_cast<double>(divide_rounding_up(array_shape[axis], chunk_shape[axis]));
  }
  return cost;
}

/// Tries all odd lengths up to about those of `first_shape`, and solves for that of its longest
/// axis. A solution exists at least where all others are 1.
ArrayShape choose_later_shape(const ChunkShapeRequest& request, const ArrayShape& first_shape) {
  const std::int64_t residue = 1 + (request.revision - 1) % kRevisionPeriod;
  const auto solved_axis =
      static_cast<std::size_t>(std::ranges::max_element(first_shape) - first_shape.begin());
  ArrayShape best_shape;
  double best_cost = std::numeric_limits<double>::infinity();
  ArrayShape shape(first_shape.size(), 1);
  for (std::size_t carry_axis = 0; carry_axis < shape.size();) {
    shape[solved_axis] = 1;
    const std::int64_t other_count = count_cells(shape);
    std::int64_t& length = shape[solved_axis];
    length = residue * invert_modulo_prime(other_count) % kPrime;
    for (length += length % 2 == 0 ? kPrime : 0; length * other_count <= request.max_cell_count;
         length += 2 * kPrime) {
      if (const double cost = estimate_read_cost(request.array_shape, shape); cost < best_cost) {
        best_cost = cost;
        best_shape = shape;
      }
    }
    for (carry_axis = 0; carry_axis < shape.size(); shape[carry_axis++] = 1) {
      shape[carry_axis] += 2;
      if (carry_axis != solved_axis && shape[carry_axis] <= first_shape[carry_axis] * 5 / 4 + 1) {
        break;
      }
    }
  }
  return best_shape;
}

}  // namespace

std::int64_t count_cells(const ArrayShape& shape) {
  return std::reduce(shape.begin(), shape.end(), std::int64_t{1}, std::multiplies());
}

ArrayShape choose_chunk_shape(const ChunkShapeRequest& request) {
  if (request.array_shape.empty()) {
    return {};
  }
  const ArrayShape first_shape = choose_first_shape(request);
  return request.revision == 1 ? first_shape : choose_later_shape(request, first_shape);
}

}  // namespace nearcut
