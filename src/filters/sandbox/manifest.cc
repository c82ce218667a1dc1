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

/// Reads the members that version 2 of the ABI has added.
void read_series_members(JsonObjectReader& reader, FilterManifest& manifest) {
  if (const auto along = reader.get_choice("along", {"time", "level"})) {
    manifest.series_axis = along == "time" ? SeriesAxis::time : SeriesAxis::level;
    if (manifest.halo > 0 || manifest.is_reducer()) {
      reader.record_error("a filter with 'along' needs halo=0 and state_count=0");
    }
  }
  manifest.keeps_axis = reader.get_optional<bool>("keeps_axis").value_or(false);
  if (manifest.keeps_axis && manifest.series_axis == SeriesAxis::none) {
    reader.record_error("'keeps_axis' needs 'along'");
  }
  manifest.omits_input_prefix = reader.get_optional<bool>("omits_input_prefix").value_or(false);
  manifest.used_coordinates = reader.get_optional<std::vector<std::string>>("used_coordinates")
                                  .value_or(std::vector<std::string>());
  if (auto names = reader.get_optional<std::vector<std::string>>("input_names")) {
    if (std::ssize(*names) != manifest.input_count) {
      reader.record_error(fmt::format("'input_names' has {} elements, but input_count={}",
                                      names->size(), manifest.input_count));
    }
    manifest.input_names = *std::move(names);
  }
}

Status check_filter_code(const std::string& label, std::string_view code) {
  if (code.size() > kMaxFilterCodeBytes || !code.starts_with("\177ELF")) {
    return make_error(
        ErrorCode::invalid_argument,
        "filter '{}' must be a shared library of at most {}; compile it with -shared -fPIC", label,
        format_byte_size(kMaxFilterCodeBytes));
  }
  return {};
}

void add_code_identity(std::string_view code, Json& document) {
  document["code_sha256"] = compute_sha256(as_byte_span(code));
  document["code_bytes"] = code.size();
}

Status check_name_is_free(const std::string& name) {
  if (name == kAppliedFilterName ||
      std::ranges::count(get_builtin_filters(), name, &FilterDefinition::name) > 0) {
    return make_error(ErrorCode::invalid_argument,
                      "filter declaration: 'name' is '{}', which is reserved for a built-in filter",
                      name);
  }
  return {};
}

}  // namespace

Result<FilterManifest> parse_filter_manifest(const Json& document) {
  JsonObjectReader reader(document, "filter declaration");
  NameSet filter_names;
  read_count(reader, "abi_version", 1, NEARCUT_FILTER_ABI_VERSION);
  std::ignore = reader.get_required<std::string>("description");
  FilterManifest manifest{
      .name = read_identifier(reader, "name", filter_names),
      .input_count = read_count(reader, "input_count", 1, sandbox::kMaxPlaneCount),
      .halo = read_count(reader, "halo", 0, kMaxHalo),
      .state_count = read_count(reader, "state_count", 0, sandbox::kMaxPlaneCount),
      .code_sha256 = reader.get_required<std::string>("code_sha256")};
  manifest.memory_bytes = read_count(reader, "memory_bytes", 0, kMaxDeclaredMemoryBytes);
  manifest.code_bytes = read_count(reader, "code_bytes", 1, kMaxFilterCodeBytes);

  read_series_members(reader, manifest);

  NameSet parameter_names = {"name", "version", "variables", "placement", "copies"};
  if (manifest.series_axis == SeriesAxis::time) {
    parameter_names.insert("resample");
  }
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

Result<FilterManifest> parse_filter_declaration(Json declaration, std::string_view code) {
  if (declaration.is_object()) {
    // Processes share code by its hash, so a hash in the declaration must not be believed.
    add_code_identity(code, declaration);
  }
  NEARCUT_RETURN_IF_ERROR(check_filter_code(std::string(kAppliedFilterName), code));
  return parse_filter_manifest(declaration);
}

Result<Json> inspect_filter_code(const std::string& label, std::string_view code) {
  NEARCUT_RETURN_IF_ERROR(check_filter_code(label, code));
  NEARCUT_ASSIGN_OR_RETURN(const auto code_file, sandbox::CodeFile::create(code));
  NEARCUT_ASSIGN_OR_RETURN(const auto process,
                           sandbox::Process::start({label, code.size(), kInspectionMemoryBytes},
                                                   code_file, /*value_count=*/0));
  Result<Json> document = parse_json(process->copy_text(), "filter declaration");
  if (!document || !document->is_object()) {
    return make_error(ErrorCode::filter_failed,
                      "filter '{}' failed: its declaration is malformed or too long", label);
  }
  add_code_identity(code, *document);
  NEARCUT_ASSIGN_OR_RETURN(const FilterManifest manifest, parse_filter_manifest(*document));
  NEARCUT_RETURN_IF_ERROR(check_name_is_free(manifest.name));
  return document;
}

std::size_t get_inspection_memory_bytes(std::size_t code_bytes) {
  return sandbox::ProcessOptions{"", code_bytes, kInspectionMemoryBytes}.get_total_bytes(0);
}

}  // namespace nearcut
