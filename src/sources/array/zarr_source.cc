#include "sources/array/zarr_source.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/base64.h"
#include "base/file.h"
#include "base/hash.h"
#include "base/json.h"
#include "sources/array/netcdf_source.h"
#include "sources/array/source_group.h"
#include "sources/array/zarr_chunks.h"

// The JSON accessors throw for an absent or mistyped member; open_zarr_source() reports that.

namespace nearcut {
namespace {

namespace fs = std::filesystem;

bool has_file(const fs::path& path) {
  std::error_code error;
  return fs::exists(path, error);
}

/// Python writes NaN and Infinity without quotes, which JSON does not allow.
std::string quote_non_finite_numbers(std::string_view text) {
  std::string result;
  bool is_in_string = false;
  while (!text.empty()) {
    const std::string_view word =
        is_in_string ? ""
                     : text.substr(0, text.substr(0, 9).find_first_of(",]} \t\r\n")).substr(0, 9);
    if (word == "NaN" || word == "Infinity" || word == "-Infinity") {
      result.append("\"").append(word).append("\"");
      text.remove_prefix(word.size());
      continue;
    }
    const std::string_view token = text.substr(0, text.front() == '\\' ? 2 : 1);
    is_in_string = is_in_string != (token == "\"");
    result += token;
    text.remove_prefix(token.size());
  }
  return result;
}

/// Returns an empty object for an absent file.
Result<Json> read_metadata(const fs::path& path) {
  if (!fs::exists(path)) {
    return Json::object();
  }
  NEARCUT_ASSIGN_OR_RETURN(const std::string text, read_file(path));
  return parse_json(quote_non_finite_numbers(text), path.string());
}

SourceAttributes convert_attributes(const Json& object) {
  SourceAttributes attributes;
  for (const auto& [name, value] : object.items()) {
    SourceAttribute& attribute = attributes[name];
    // Iterating over a scalar visits it once.
    for (const Json& element : value) {
      if (value.is_object() || element.is_structured() || element.is_boolean()) {
        attribute = {.text = format_json(value)};
        break;
      }
      if (element.is_number()) {
        attribute.numbers.push_back(element.get<ExactNumber>());
        attribute.is_floating_point |= element.is_number_float();
      } else if (element.is_string()) {
        attribute.text.append(attribute.text.empty() ? "" : " ").append(element.get<std::string>());
      }
    }
  }
  return attributes;
}

/// Returns the name of a Zarr v3 extension, which is an object or only its name.
std::string get_extension_name(const Json& extension) {
  return extension.is_object() ? extension.at("name") : extension;
}

Json get_configuration(const Json& extension) {
  return extension.contains("configuration") ? extension.at("configuration") : Json::object();
}

/// Returns the name of a member of Zarr v3 metadata that may change the meaning of the node, or "".
std::string find_unknown_member(const Json& metadata) {
  constexpr std::string_view kKnownNames[] = {
      "zarr_format", "node_type",       "attributes",           "shape",
      "data_type",   "chunk_grid",      "chunk_key_encoding",   "fill_value",
      "codecs",      "dimension_names", "storage_transformers", "consolidated_metadata"};
  for (const auto& [name, value] : metadata.items()) {
    if (std::ranges::count(kKnownNames, name) == 0 &&
        !(value.is_object() && value.value("must_understand", Json()) == false)) {
      return name;
    }
  }
  return "";
}

/// zarr-python before 2.8 wrote nested chunk keys without stating `dimension_separator`.
bool has_nested_keys(const fs::path& array_directory) {
  return std::ranges::any_of(
      fs::directory_iterator(array_directory), [](const fs::directory_entry& entry) {
        return entry.is_directory() && entry.path().filename().string().find_first_not_of(
                                           "0123456789") == std::string::npos;
      });
}

/// Converts the metadata of one array. An unsupported feature makes only this array unreadable.
class ArrayParser {
 public:
  explicit ArrayParser(const fs::path& directory) {
    array_.name = directory.filename();
    layout_.array_directory = directory;
  }

  SourceArray parse_version_2(const Json& metadata, const Json& attributes) {
    array_.attributes = convert_attributes(attributes);
    parse_shape(metadata.at("shape"), metadata.at("chunks"),
                attributes.value("_ARRAY_DIMENSIONS", Json()));
    parse_numpy_type(metadata.at("dtype"));
    if (const Json fill_value = metadata.value("fill_value", Json()); !fill_value.is_null()) {
      parse_fill_value(fill_value);
      if (!fill_value.is_boolean()) {
        array_.default_fill_value = layout_.fill_value;
      }
    } else if (metadata.contains("_NCZARR_ARRAY") && !attributes.contains("_FillValue") &&
               get_element_bytes(array_.type) > 1) {
      // libnetcdf 4.9.0 writes its default fill value to the chunks without stating it.
      layout_.fill_value = get_netcdf_default_fill_value(array_.type);
      array_.default_fill_value = layout_.fill_value;
    }
    if (metadata.at("order") == "F") {
      std::ranges::reverse(layout_.dimension_order);
    }
    const Json separator = metadata.value("dimension_separator", Json());
    const bool is_nested =
        separator.is_null() ? has_nested_keys(layout_.array_directory) : separator == "/";
    layout_.key_separator = is_nested ? '/' : '.';
    for (const Json& filter : metadata.value("filters", Json())) {
      add_codec(filter.at("id"), filter);
    }
    if (const Json& compressor = metadata.at("compressor"); !compressor.is_null()) {
      add_codec(compressor.at("id"), compressor);
    }
    return finish_array();
  }

  SourceArray parse_version_3(const Json& metadata) {
    array_.attributes = convert_attributes(metadata.value("attributes", Json::object()));
    const Json& chunk_grid = metadata.at("chunk_grid");
    const bool is_regular = require_support(get_extension_name(chunk_grid) == "regular",
                                            "chunk grid", get_extension_name(chunk_grid));
    if (const std::string name = find_unknown_member(metadata); !name.empty()) {
      require_support(false, "metadata member with must_understand", name);
    }
    parse_shape(metadata.at("shape"),
                is_regular ? get_configuration(chunk_grid).at("chunk_shape") : metadata.at("shape"),
                metadata.value("dimension_names", Json()));
    set_type(get_extension_name(metadata.at("data_type")));
    parse_fill_value(metadata.at("fill_value"));
    // Version 3 requires a fill value, so 0 says nothing about missing cells.
    if (layout_.fill_value != 0 && !metadata.at("fill_value").is_boolean()) {
      array_.default_fill_value = layout_.fill_value;
      array_.is_default_fill_value_implied = true;
    }
    decode_fill_value_attribute();
    const Json& key_encoding = metadata.at("chunk_key_encoding");
    const bool has_prefix = get_extension_name(key_encoding) == "default";
    require_support(has_prefix || get_extension_name(key_encoding) == "v2", "chunk key encoding",
                    key_encoding);
    layout_.has_key_prefix = has_prefix;
    layout_.key_separator =
        get_configuration(key_encoding).value("separator", has_prefix ? "/" : ".") == "/" ? '/'
                                                                                          : '.';
    const Json transformers = metadata.value("storage_transformers", Json());
    require_support(transformers.empty(), "storage transformers", transformers);
    add_codecs(metadata.at("codecs"));
    return finish_array();
  }

 private:
  bool require_support(bool is_supported, std::string_view feature, const Json& value) {
    if (!is_supported && array_.chunk_reader) {
      array_.chunk_reader =
          make_error(ErrorCode::invalid_argument, "variable '{}' has the unsupported {} {}",
                     array_.name, feature, format_json(value));
    }
    return is_supported;
  }

  void parse_shape(const Json& shape, const Json& chunk_shape, const Json& dimension_names) {
    array_.shape = shape.get<ArrayIndices>();
    for (std::size_t dimension = 0; dimension < array_.shape.size(); ++dimension) {
      const bool has_name =
          dimension < dimension_names.size() && dimension_names.at(dimension).is_string();
      array_.dimensions.push_back(has_name
                                      ? dimension_names.at(dimension).get<std::string>()
                                      : fmt::format("{}_dimension_{}", array_.name, dimension));
      require_support(array_.shape[dimension] >= 0, "shape", shape);
      layout_.dimension_order.push_back(dimension);
    }
    set_chunk_shape(chunk_shape);
  }

  void set_chunk_shape(const Json& chunk_shape) {
    array_.chunk_shape = chunk_shape.get<ArrayIndices>();
    const bool is_valid =
        array_.chunk_shape.size() == array_.shape.size() &&
        std::ranges::all_of(array_.chunk_shape, [](std::int64_t size) { return size > 0; });
    if (!require_support(is_valid, "chunk shape", chunk_shape)) {
      array_.chunk_shape.assign(array_.shape.size(), 1);
    }
  }

  void set_type(const std::string& name) {
    const Result<DataType> type = parse_data_type(name == "bool" ? "uint8" : name);
    require_support(type.has_value(), "type", name);
    array_.type = type.value_or(DataType::uint8);
    has_text_type_ = name.find_first_of("OSU") == 1 || name == "string" ||
                     name.ends_with("utf32") || name.ends_with("bytes");
  }

  /// Parses a type string such as "<i2".
  void parse_numpy_type(const Json& dtype) {
    const std::map<std::string, std::string> type_names = {
        {"b1", "bool"},  {"i1", "int8"},   {"u1", "uint8"}, {"i2", "int16"},   {"u2", "uint16"},
        {"i4", "int32"}, {"u4", "uint32"}, {"i8", "int64"}, {"f4", "float32"}, {"f8", "float64"}};
    const std::string text = dtype.is_string() ? dtype.get<std::string>() : format_json(dtype);
    const auto name = text.empty() ? type_names.end() : type_names.find(text.substr(1));
    set_type(name == type_names.end() ? text : name->second);
    layout_.encoding.is_big_endian = text.starts_with('>');
  }

  void parse_fill_value(const Json& value) {
    layout_.fill_value = visit_data_type(array_.type, [&]<typename T>(T element) {
      if (value.is_number() || value.is_boolean()) {
        element = value.is_boolean() ? value.get<bool>() : value.get<T>();
      } else if (require_support(value.is_string() && std::is_floating_point_v<T>, "fill value",
                                 value)) {
        // The text is "NaN", "Infinity", "-Infinity" or the bits in hexadecimal.
        const std::string text = value;
        const std::uint64_t bits = std::strtoull(text.c_str(), nullptr, 16);
        std::memcpy(&element, &bits, sizeof(element));
        element =
            text.starts_with("0x") ? element : static_cast<T>(std::strtod(text.c_str(), nullptr));
      }
      return static_cast<ExactNumber>(element);
    });
  }

  /// xarray writes a floating-point _FillValue as the Base64 of a float64.
  void decode_fill_value_attribute() {
    double value = 0;
    const Result<std::string> bytes =
        decode_base64(get_attribute_text(array_.attributes, "_FillValue"));
    if (bytes && bytes->size() == sizeof(value)) {
      std::memcpy(&value, bytes->data(), sizeof(value));
      array_.attributes["_FillValue"] = {.numbers = {value}, .is_floating_point = true};
    }
  }

  void add_codecs(const Json& codecs) {
    constexpr std::string_view kNumcodecsPrefix = "numcodecs.";
    for (const Json& codec : codecs) {
      const std::string name = get_extension_name(codec);
      if (name == "sharding_indexed" && &codec == &codecs.back() && !layout_.sharding) {
        add_sharding(get_configuration(codec));
      } else {
        add_codec(name.substr(name.starts_with(kNumcodecsPrefix) ? kNumcodecsPrefix.size() : 0),
                  get_configuration(codec));
      }
    }
  }

  void add_codec(const std::string& name, const Json& configuration) {
    const std::map<std::string, SourceCodec> codecs = {
        {"zlib", SourceCodec::zlib},   {"gzip", SourceCodec::gzip},
        {"zstd", SourceCodec::zstd},   {"lz4", SourceCodec::lz4},
        {"blosc", SourceCodec::blosc}, {"crc32c", SourceCodec::crc32c}};
    ChunkEncoding& encoding = layout_.encoding;
    if (name == "crc32c" && configuration.value("location", Json()) == "start") {
      encoding.codecs.push_back(SourceCodec::leading_crc32c);
    } else if (codecs.contains(name)) {
      encoding.codecs.push_back(codecs.at(name));
    } else if (name == "bytes") {
      encoding.is_big_endian = configuration.value("endian", Json()) == "big";
    } else if (name == "transpose") {
      add_transposition(configuration.at("order"));
    } else if (name == "shuffle" &&
               std::ranges::count(encoding.codecs, SourceCodec::shuffle) == 0) {
      add_shuffle(configuration.value("elementsize", Json(4)));
    } else {
      // Bit rounding needs no decoding.
      require_support(name == "bitround", "codec", name);
    }
  }

  void add_shuffle(const Json& element_bytes) {
    ChunkEncoding& encoding = layout_.encoding;
    // NCZarr writes the size as a text, and 0 for the size of the type.
    const std::size_t stated_bytes =
        element_bytes.is_string()
            ? std::strtoull(element_bytes.get<std::string>().c_str(), nullptr, 10)
            : element_bytes.get<std::size_t>();
    const std::size_t type_bytes = get_element_bytes(array_.type);
    encoding.shuffle_element_bytes = stated_bytes == 0 ? type_bytes : stated_bytes;
    if (encoding.codecs.empty() && !encoding.is_shuffled &&
        encoding.shuffle_element_bytes == type_bytes) {
      encoding.is_shuffled = true;
    } else {
      encoding.codecs.push_back(SourceCodec::shuffle);
    }
  }

  void add_transposition(const Json& order_value) {
    const auto order = order_value.get<std::vector<std::size_t>>();
    if (require_support(std::ranges::is_permutation(order, layout_.dimension_order),
                        "transpose order", order_value)) {
      layout_.dimension_order = permute_elements(layout_.dimension_order, order);
    }
  }

  void add_sharding(const Json& configuration) {
    constexpr std::int64_t kMaxChunksPerShard = 1 << 20;
    ZarrSharding& sharding = layout_.sharding.emplace();
    sharding.chunks_per_shard = array_.chunk_shape;
    set_chunk_shape(configuration.at("chunk_shape"));
    // The inner chunk shape and the index refer to the output of a preceding transposition.
    sharding.dimension_order = layout_.dimension_order;
    const ArrayIndices transposed_shape = array_.chunk_shape;
    for (std::size_t index = 0; index < transposed_shape.size(); ++index) {
      array_.chunk_shape[sharding.dimension_order[index]] = transposed_shape[index];
    }
    bool is_valid = true;
    for (std::size_t dimension = 0; dimension < array_.shape.size(); ++dimension) {
      is_valid &= sharding.chunks_per_shard[dimension] % array_.chunk_shape[dimension] == 0;
      sharding.chunks_per_shard[dimension] /= array_.chunk_shape[dimension];
    }
    const std::int64_t chunk_count = count_elements(sharding.chunks_per_shard);
    require_support(is_valid && chunk_count <= kMaxChunksPerShard, "inner chunk shape",
                    array_.chunk_shape);
    sharding.is_index_at_start = configuration.value("index_location", "end") == "start";
    sharding.index_encoding = {DataType::int64, 2 * chunk_count};
    for (const Json& codec : configuration.at("index_codecs")) {
      if (get_extension_name(codec) == "crc32c") {
        sharding.index_encoding.codecs.push_back(SourceCodec::crc32c);
      } else {
        require_support(get_extension_name(codec) == "bytes", "index codec", codec);
        sharding.index_encoding.is_big_endian =
            get_configuration(codec).value("endian", Json()) == "big";
      }
    }
    add_codecs(configuration.at("codecs"));
  }

  template <typename T>
  static std::vector<T> permute_elements(const std::vector<T>& elements,
                                         const std::vector<std::size_t>& order) {
    std::vector<T> result;
    for (const std::size_t index : order) {
      result.push_back(elements[index]);
    }
    return result;
  }

  /// Texts are not decoded, so a digest of their only chunk identifies them.
  void add_label_digest() {
    const std::string key =
        layout_.has_key_prefix ? fmt::format("c{}0", layout_.key_separator) : "0";
    if (const Result<std::string> bytes = read_file(layout_.array_directory / key)) {
      array_.attributes[kLabelsAttribute] = {.text =
                                                 "sha256:" + compute_sha256(as_byte_span(*bytes))};
    }
  }

  SourceArray finish_array() {
    if (has_text_type_ && array_.shape.size() == 1 &&
        array_.shape.front() <= std::min(array_.chunk_shape.front(), kMaxLabelDimensionSize)) {
      add_label_digest();
    }
    array_.dimensions = permute_elements(array_.dimensions, layout_.dimension_order);
    array_.shape = permute_elements(array_.shape, layout_.dimension_order);
    array_.chunk_shape = permute_elements(array_.chunk_shape, layout_.dimension_order);
    if (array_.chunk_reader) {
      array_.chunk_reader = make_plain_encoding(array_).map([&](const ChunkEncoding& plain) {
        layout_.encoding.type = plain.type;
        layout_.encoding.element_count = plain.element_count;
        return make_zarr_chunk_reader(layout_, array_);
      });
    }
    return array_;
  }

  SourceArray array_;
  ZarrChunkLayout layout_;
  bool has_text_type_ = false;
};

/// Adds the group in `directory` and all groups below it. Reads the metadata of each array, because
/// consolidated metadata may be stale.
Status read_groups(const fs::path& directory, const std::string& group_path,
                   std::vector<SourceGroup>& groups) {
  const bool is_version_3 = has_file(directory / "zarr.json");
  NEARCUT_ASSIGN_OR_RETURN(const Json group,
                           read_metadata(directory / (is_version_3 ? "zarr.json" : ".zattrs")));
  if (const std::string name = is_version_3 ? find_unknown_member(group) : ""; !name.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "group '/{}' has the unsupported metadata member with must_understand '{}'",
                      group_path, name);
  }
  ArraySource source{
      convert_attributes(is_version_3 ? group.value("attributes", Json::object()) : group)};
  std::vector<fs::path> subgroup_directories;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const fs::path& path = entry.path();
    NEARCUT_ASSIGN_OR_RETURN(const Json metadata,
                             read_metadata(path / (is_version_3 ? "zarr.json" : ".zarray")));
    if (is_version_3 && metadata.value("node_type", "") == "array") {
      source.arrays.push_back(ArrayParser(path).parse_version_3(metadata));
    } else if (!is_version_3 && !metadata.empty()) {
      NEARCUT_ASSIGN_OR_RETURN(const Json attributes, read_metadata(path / ".zattrs"));
      source.arrays.push_back(ArrayParser(path).parse_version_2(metadata, attributes));
    } else if (is_zarr_store(path)) {
      subgroup_directories.push_back(path);
    }
  }
  std::ranges::sort(source.arrays, {}, &SourceArray::name);
  groups.push_back({group_path, std::move(source)});
  NEARCUT_RETURN_IF_ERROR(check_group_count(groups.size()));
  std::ranges::sort(subgroup_directories);
  for (const fs::path& path : subgroup_directories) {
    NEARCUT_RETURN_IF_ERROR(read_groups(path, group_path + path.filename().string() + "/", groups));
  }
  return {};
}

}  // namespace

bool is_zarr_store(const fs::path& directory) {
  return has_file(directory / "zarr.json") || has_file(directory / ".zgroup");
}

Result<ArraySource> open_zarr_source(const fs::path& directory) {
  try {
    std::vector<SourceGroup> groups;
    NEARCUT_RETURN_IF_ERROR(read_groups(directory, "", groups));
    return merge_source_groups(std::move(groups));
  } catch (const Json::exception& exception) {
    return make_error(ErrorCode::invalid_argument, "malformed Zarr metadata: {}", exception.what());
  } catch (const fs::filesystem_error& exception) {
    return make_error(ErrorCode::io_error, "cannot list the Zarr store: {}",
                      exception.code().message());
  }
}

}  // namespace nearcut
