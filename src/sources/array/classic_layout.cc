#include "sources/array/classic_layout.h"

#include <algorithm>
#include <array>

namespace nearcut {
namespace {

constexpr std::uint64_t kAlignmentBytes = 4;
constexpr std::uint64_t kMaxNameBytes = 256;
/// Larger numbers are malformed. The limit keeps sums of sizes from overflowing.
constexpr std::uint64_t kMaxHeaderNumber = std::uint64_t{1} << 50;

/// Reads the big-endian fields of a header. After an error, every field is 0.
class HeaderReader {
 public:
  explicit HeaderReader(const File& file) : file_(file), version_(read_number(4) & 0xff) {}

  [[nodiscard]] bool has_failed() const { return has_failed_; }

  std::uint64_t read_count() { return read_number(version_ == 5 ? 8 : 4); }
  std::uint64_t read_offset() { return read_number(version_ == 1 ? 4 : 8); }

  std::uint64_t read_type_bytes() {
    constexpr std::array<std::uint64_t, 12> kTypeBytes = {0, 1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8};
    const std::uint64_t type = read_number(4);
    has_failed_ |= type == 0 || type >= kTypeBytes.size();
    return has_failed_ ? 0 : kTypeBytes[type];
  }

  void read_elements(const std::function<void()>& read_element) {
    constexpr std::uint64_t kMaxElementCount = 65536;
    std::uint64_t count = read_count();
    has_failed_ |= count > kMaxElementCount;
    for (; count > 0 && !has_failed_; --count) {
      read_element();
    }
  }

  void read_named_list(const std::function<void()>& read_element) {
    offset_ += 4;  // The list's tag.
    read_elements([&] {
      // libnetcdf copies names into buffers of this size without a check.
      has_failed_ |= skip_values(1) > kMaxNameBytes;
      read_element();
    });
  }

  void skip_attributes() {
    read_named_list([&] { skip_values(read_type_bytes()); });
  }

 private:
  std::uint64_t read_number(std::size_t byte_count) {
    std::uint64_t number = 0;
    const MutableByteSpan bytes = std::as_writable_bytes(std::span(&number, 1)).first(byte_count);
    has_failed_ = has_failed_ || !file_.read_at(offset_, bytes);
    offset_ += byte_count;
    std::ranges::reverse(bytes);
    has_failed_ |= number > kMaxHeaderNumber;
    return has_failed_ ? 0 : number;
  }

  /// Returns the number of values.
  std::uint64_t skip_values(std::uint64_t value_bytes) {
    const std::uint64_t count = read_count();
    offset_ += round_up(count * value_bytes, kAlignmentBytes);
    return count;
  }

  const File& file_;
  std::uint64_t offset_ = 0;
  bool has_failed_ = false;
  std::uint64_t version_;
};

struct VariableEntry {
  std::uint64_t begin_offset = 0;
  /// The size of the values, or of one record of them, without padding.
  std::uint64_t byte_count = 0;
  bool has_records = false;
};

VariableEntry read_variable_entry(HeaderReader& reader, const ArrayIndices& dimension_sizes) {
  VariableEntry entry;
  ArrayIndices factors;
  reader.read_elements([&] {
    const std::uint64_t dimension_id = reader.read_count();
    // libnetcdf refuses an unknown dimension id later.
    if (dimension_id < dimension_sizes.size() && dimension_sizes[dimension_id] > 0) {
      factors.push_back(dimension_sizes[dimension_id]);
    } else {
      entry.has_records = true;
    }
  });
  reader.skip_attributes();
  factors.push_back(static_cast<std::int64_t>(reader.read_type_bytes()));
  entry.byte_count = count_elements(factors);
  reader.read_count();  // The stated size, which saturates at 4 GiB.
  entry.begin_offset = reader.read_offset();
  return entry;
}

/// Records are padded unless the file has only one record variable.
std::uint64_t compute_record_stride(const std::vector<VariableEntry>& entries) {
  const bool is_padded = std::ranges::count_if(entries, &VariableEntry::has_records) > 1;
  std::uint64_t stride = 0;
  for (const VariableEntry& entry : entries) {
    if (entry.has_records) {
      stride = std::min(stride + round_up(entry.byte_count, is_padded ? kAlignmentBytes : 1),
                        kMaxHeaderNumber);
    }
  }
  return stride;
}

}  // namespace

Result<std::vector<ClassicVariableLayout>> read_classic_layout(const File& file) {
  HeaderReader reader(file);
  const auto record_count = static_cast<std::int64_t>(reader.read_count());
  ArrayIndices dimension_sizes;
  reader.read_named_list(
      [&] { dimension_sizes.push_back(static_cast<std::int64_t>(reader.read_count())); });
  reader.skip_attributes();
  std::vector<VariableEntry> entries;
  reader.read_named_list([&] { entries.push_back(read_variable_entry(reader, dimension_sizes)); });
  if (reader.has_failed()) {
    return make_error(ErrorCode::data_loss, "the NetCDF-3 header is truncated or corrupt");
  }

  const std::uint64_t record_stride = compute_record_stride(entries);
  std::vector<ClassicVariableLayout> layouts;
  std::uint64_t expected_bytes = 0;
  for (const VariableEntry& entry : entries) {
    const std::uint64_t stride = entry.has_records ? record_stride : 0;
    layouts.push_back({entry.begin_offset, stride});
    if (!entry.has_records || record_count > 0) {
      const std::uint64_t last_record_offset =
          count_elements({static_cast<std::int64_t>(stride), record_count - 1});
      expected_bytes =
          std::max(expected_bytes, entry.begin_offset + last_record_offset + entry.byte_count);
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t file_bytes, file.get_size());
  if (file_bytes < expected_bytes) {
    return make_error(ErrorCode::data_loss,
                      "the file is truncated: it has {} bytes, but its header requires {}",
                      file_bytes, expected_bytes);
  }
  return layouts;
}

Result<SourceChunkReader> make_classic_chunk_reader(std::shared_ptr<const File> file,
                                                    const ClassicVariableLayout& layout,
                                                    const SourceArray& array) {
  NEARCUT_ASSIGN_OR_RETURN(ChunkEncoding encoding, make_plain_encoding(array));
  encoding.is_big_endian = true;
  return [file = std::move(file), layout, encoding, shape = array.shape,
          chunk_shape = array.chunk_shape](const ArrayIndices& position,
                                           SourceChunk& chunk) -> Status {
    std::uint64_t offset = layout.begin_offset;
    std::uint64_t stride = get_element_bytes(encoding.type);
    std::uint64_t byte_count = stride;
    for (std::size_t dimension = shape.size(); dimension-- > 0;) {
      const std::int64_t first_index = position[dimension] * chunk_shape[dimension];
      const bool is_record_dimension = dimension == 0 && layout.record_stride != 0;
      offset += first_index * (is_record_dimension ? layout.record_stride : stride);
      byte_count *= std::min(chunk_shape[dimension], shape[dimension] - first_index);
      stride *= shape[dimension];
    }
    const MutableByteSpan bytes = chunk.prepare_stored_bytes(encoding.get_decoded_bytes());
    NEARCUT_RETURN_IF_ERROR(file->read_at(offset, bytes.first(byte_count)));
    return chunk.decode_stored_bytes(encoding);
  };
}

}  // namespace nearcut
