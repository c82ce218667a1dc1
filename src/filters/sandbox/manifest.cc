#include "filters/sandbox/manifest.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/hash.h"
#include "base/text.h"
#include "filters/registry.h"
#include "filters/sandbox/process.h"
#include "nearcut/filter.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxHalo = 16;
constexpr std::int64_t kMaxDeclaredMemoryBytes = 16 * kMebibyte;
/// The limit while a library is loaded for the first time, before its declaration is known.
constexpr std::size_t kInspectionMemoryBytes = kMebibyte;
constexpr std::size_t kMaxIdentifierLength = 64;

using NameSet = std::set<std::string>;

std::string read_identifier(JsonObjectReader& reader, std::string_view key, NameSet& used_names) {
  auto name = reader.get_required<std::string>(key);
  if (name.empty() || name.size() > kMaxIdentifierLength || name.front() < 'a' ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string::npos) {
    reader.record_error(
        fmt::format("'{}' is '{:.80}'; expected 1 to {} lower-case letters, digits or '_', "
                    "starting with a letter",
                    key, escape_control_characters(name), kMaxIdentifierLength));
  } else if (!used_names.insert(name).second) {
    reader.record_error(fmt::format("'{}' is '{}', which is reserved or repeated", key, name));
  }
  return name;
}

std::int64_t read_count(JsonObjectReader& reader, std::string_view key, std::int64_t inclusive_min,
                        std::int64_t inclusive_max) {
  std::ignore = reader.get_in_range(key, inclusive_min, inclusive_max);
  return reader.get_required<std::int64_t>(key);
}

void read_objects(JsonObjectReader& reader, const std::string& key, std::size_t min_count,
                  std::size_t max_count,
                  const std::function<void(JsonObjectReader&)>& read_object) {
  const Json* array = reader.find_member(key);
  if (array == nullptr || !array->is_array() || array->size() < min_count ||
      array->size() > max_count) {
    reader.record_error(fmt::format("'{}' must have {} to {} elements", key, min_count, max_count));
    return;
  }
  for (const Json& object : *array) {
    JsonObjectReader object_reader(object, key);
    read_object(object_reader);
    if (const Status status = object_reader.check_members(); !status) {
      reader.record_error(status.error().message);
    }
  }
}

}  // namespace

Result<FilterManifest> parse_filter_manifest(const Json& document) {
  JsonObjectReader reader(document, "filter declaration");
  NameSet filter_names;
  for (const FilterDefinition& definition : get_builtin_filters()) {
    filter_names.insert(definition.name);
  }
  read_count(reader, "abi_version", NEARCUT_FILTER_ABI_VERSION, NEARCUT_FILTER_ABI_VERSION);
  std::ignore = reader.get_required<std::string>("description");
  FilterManifest manifest{
      .name = read_identifier(reader, "name", filter_names),
      .input_count = read_count(reader, "input_count", 1, sandbox::kMaxPlaneCount),
      .halo = read_count(reader, "halo", 0, kMaxHalo),
      .state_count = read_count(reader, "state_count", 0, sandbox::kMaxPlaneCount),
      .code_sha256 = reader.get_required<std::string>("code_sha256")};
  manifest.memory_bytes = read_count(reader, "memory_bytes", 0, kMaxDeclaredMemoryBytes);
  manifest.code_bytes = read_count(reader, "code_bytes", 1, kMaxFilterCodeBytes);

  NameSet parameter_names = {"name", "version", "variables", "placement", "copies"};
  read_objects(reader, "parameters", 0, sandbox::kMaxParameterCount, [&](JsonObjectReader& object) {
    manifest.parameters.push_back(
        {read_identifier(object, "name", parameter_names), object.get_optional<double>("default")});
  });
  NameSet suffixes;
  read_objects(reader, "outputs", 1, sandbox::kMaxPlaneCount, [&](JsonObjectReader& object) {
    manifest.outputs.push_back({read_identifier(object, "suffix", suffixes),
                                object.get_required<std::string>("title"),
                                object.get_required<std::string>("units")});
  });
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  return manifest;
}

Result<Json> inspect_filter_code(const std::string& label, std::string_view code) {
  if (code.size() > kMaxFilterCodeBytes || !code.starts_with("\177ELF")) {
    return make_error(
        ErrorCode::invalid_argument,
        "filter '{}' must be a shared library of at most {}; compile it with -shared -fPIC", label,
        format_byte_size(kMaxFilterCodeBytes));
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto code_file, sandbox::CodeFile::create(code));
  NEARCUT_ASSIGN_OR_RETURN(const auto process,
                           sandbox::Process::start({label, code.size(), kInspectionMemoryBytes},
                                                   code_file, /*value_count=*/0));
  Result<Json> document = parse_json(process->copy_text(), "filter declaration");
  if (!document || !document->is_object()) {
    return make_error(ErrorCode::filter_failed,
                      "filter '{}' failed: its declaration is malformed or too long", label);
  }
  (*document)["code_sha256"] = compute_sha256(as_byte_span(code));
  (*document)["code_bytes"] = code.size();
  NEARCUT_RETURN_IF_ERROR(parse_filter_manifest(*document));
  return document;
}

std::size_t get_inspection_memory_bytes(std::size_t code_bytes) {
  return sandbox::ProcessOptions{"", code_bytes, kInspectionMemoryBytes}.get_total_bytes(0);
}

}  // namespace nearcut
