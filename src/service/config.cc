#include "service/config.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "base/processors.h"
#include "base/text.h"
#include "base/toml.h"
#include "service/memory.h"

namespace nearcut {
namespace {

constexpr std::string_view kDescription = "the node configuration";
constexpr std::int64_t kMaxCacheDiskPercent = 50;
constexpr std::size_t kMinSecretLength = 32;
constexpr double kMaxSeconds = 1e9;

/// Each method leaves `value` unchanged if the key is absent.
class SettingsReader : public JsonObjectReader {
 public:
  using JsonObjectReader::JsonObjectReader;

  template <typename T>
  void read_value(std::string_view key, T& value) {
    value = get_optional<T>(key).value_or(value);
  }

  void read_count(std::string_view key, std::int64_t& value, std::int64_t minimum = 1) {
    read_value(key, value);
    if (value < minimum) {
      record_error(fmt::format("{}={} is below the minimum of {}", key, value, minimum));
    }
  }

  /// Accepts a number of bytes or a text such as "512MiB".
  void read_byte_size(std::string_view key, std::uint64_t& value) {
    if (const Json* member = find_member(key)) {
      store_result(
          key, parse_byte_size(member->is_string() ? member->get<std::string>() : member->dump()),
          value);
    }
  }

  template <typename Duration>
  void read_seconds(std::string_view key, Duration& value) {
    const auto seconds = get_optional<double>(key);
    if (seconds && (*seconds < 0 || *seconds > kMaxSeconds)) {
      record_error(fmt::format("{}={} is outside the range 0 to {}", key, *seconds, kMaxSeconds));
    } else if (seconds) {
      value = std::chrono::round<Duration>(std::chrono::duration<double>(*seconds));
    }
  }

  void read_address(std::string_view key, Address& value) {
    if (const auto text = get_optional<std::string>(key)) {
      store_result(key, parse_address(*text), value);
    }
    if (value.host == "0.0.0.0" || value.host == "::") {
      record_error(fmt::format("'{}' is announced to other hosts, so it cannot be {}", key,
                               format_address(value)));
    }
  }

  /// Accepts a list of texts such as "storage-1@192.0.2.1:7400".
  void read_relays(std::string_view key, std::vector<RelayAddress>& relays) {
    for (const auto& text :
         get_optional<std::vector<std::string>>(key).value_or(std::vector<std::string>())) {
      const std::size_t separator_index = text.find('@');
      if (separator_index == std::string::npos) {
        record_error(fmt::format("'{}': '{}' must have the form ID@ADDRESS:PORT", key, text));
        continue;
      }
      store_result(key, parse_address(text.substr(separator_index + 1)),
                   relays.emplace_back(text.substr(0, separator_index)).transport_address);
    }
  }

 private:
  template <typename T>
  void store_result(std::string_view key, const Result<T>& result, T& value) {
    if (result) {
      value = *result;
    } else {
      record_error(fmt::format("'{}': {}", key, result.error().message));
    }
  }
};

void read_settings(SettingsReader& reader, NodeConfig& config) {
  reader.read_value("rack", config.rack);
  reader.read_address("transport_address", config.transport_address);
  reader.read_address("http_address", config.http_address);
  reader.read_relays("catalog_relays", config.catalog_relays);
  reader.read_byte_size("memory", config.memory_bytes);
  reader.read_count("worker_threads", config.worker_threads);
  reader.read_count("worker_cpu_percent", config.worker_cpu_percent);
  reader.read_count("query_slots", config.query_slots);
  reader.read_count("query_queue_length", config.query_queue_length, /*minimum=*/0);
  reader.read_count("user_running_queries", config.user_running_queries);
  reader.read_count("user_queued_queries", config.user_queued_queries, /*minimum=*/0);
  reader.read_seconds("client_stall_timeout_seconds", config.client_stall_timeout);
  reader.read_seconds("unreadable_timeout_seconds", config.unreadable_timeout);
  reader.read_byte_size("user_stored_bytes", config.user_stored_bytes);
  reader.read_count("user_requests_per_second", config.user_requests_per_second);
  reader.read_value("apply_needs_register_role", config.apply_needs_register_role);
  reader.read_seconds("shutdown_grace_seconds", config.shutdown_grace_period);
  reader.read_count("cache_disk_percent", config.cache_disk_percent, /*minimum=*/0);
  if (config.cache_disk_percent > kMaxCacheDiskPercent) {
    reader.record_error(fmt::format("cache_disk_percent={} is above the maximum of {}",
                                    config.cache_disk_percent, kMaxCacheDiskPercent));
  }
  reader.read_seconds("checkpoint_retention_seconds", config.checkpoint_retention);
}

void read_storage_settings(SettingsReader& reader, NodeConfig& config) {
  reader.read_byte_size("disk_capacity", config.disk_capacity_bytes);
  reader.read_byte_size("disk_read_bytes_per_second", config.disk_read_bytes_per_second);
  // The default is the rate of one disk.
  config.min_repair_bytes_per_second *= config.data_directories.size();
  reader.read_byte_size("min_repair_bytes_per_second", config.min_repair_bytes_per_second);
  reader.read_byte_size("repair_bytes_per_second", config.repair_bytes_per_second);
  reader.read_byte_size("scrub_bytes_per_second", config.scrub_bytes_per_second);
  reader.read_seconds("repair_delay_seconds", config.repair_delay);
  reader.read_seconds("scrub_interval_seconds", config.scrub_interval);
  reader.read_seconds("garbage_collection_interval_seconds", config.garbage_collection_interval);
  reader.read_seconds("version_retention_seconds", config.version_retention);
  // version_retention_seconds alone applies to all retired versions.
  reader.read_seconds("version_retention_seconds", config.discarded_retention);
  reader.read_seconds("discarded_retention_seconds", config.discarded_retention);
  reader.read_seconds("ingest_timeout_seconds", config.ingest_timeout);
}

void read_tls_settings(SettingsReader& reader, const std::filesystem::path& base_directory,
                       NodeConfig& config) {
  config.tls_files = {base_directory / reader.get_required<std::string>("ca_file"),
                      base_directory / reader.get_required<std::string>("certificate_file"),
                      base_directory / reader.get_required<std::string>("key_file")};
  const bool is_loopback =
      is_loopback_host(config.transport_address.host) && is_loopback_host(config.http_address.host);
  config.is_tls_enabled = reader.get_optional<bool>("tls").value_or(!is_loopback);
  if (!is_loopback && !config.is_tls_enabled) {
    reader.record_error(fmt::format(
        "tls=false needs loopback addresses, but transport_address={} and http_address={}",
        format_address(config.transport_address), format_address(config.http_address)));
  }
  for (const std::string& endpoint : config.etcd_endpoints) {
    if (!to_lower_case(endpoint).starts_with("https://")) {
      reader.record_error(fmt::format("the etcd endpoint '{}' must start with https://", endpoint));
    }
  }
}

Status check_owner_only(const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  const perms permissions = std::filesystem::status(path, error).permissions();
  if (error) {
    return make_error(ErrorCode::not_found, "cannot read '{}': {}", path.string(), error.message());
  }
  if ((permissions & (perms::group_all | perms::others_all)) != perms::none) {
    return make_error(ErrorCode::permission_denied,
                      "the secret in '{}' has mode {:o}, so other users can access it; "
                      "use chmod 600",
                      path.string(), static_cast<int>(permissions));
  }
  return {};
}

Result<std::string> read_secret(const std::filesystem::path& path) {
  NEARCUT_RETURN_IF_ERROR(check_owner_only(path));
  NEARCUT_ASSIGN_OR_RETURN(const std::string contents, read_file(path));
  const std::string_view secret = trim_whitespace(contents);
  if (secret.size() < kMinSecretLength) {
    return make_error(ErrorCode::invalid_argument,
                      "the secret in '{}' has {} characters; the minimum is {}", path.string(),
                      secret.size(), kMinSecretLength);
  }
  return std::string(secret);
}

Status check_settings(const NodeConfig& config) {
  NEARCUT_RETURN_IF_ERROR(check_portable_name(config.id, "node id"));
  if (config.data_directories.empty() || config.etcd_endpoints.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "data_directories and etcd_endpoints each need at least one entry");
  }
  if (config.memory_bytes < kMinNodeMemoryBytes) {
    return make_error(ErrorCode::invalid_argument, "memory={} is below the minimum of {}",
                      format_byte_size(config.memory_bytes), format_byte_size(kMinNodeMemoryBytes));
  }
  return {};
}

}  // namespace

Result<NodeConfig> parse_node_config(std::string_view toml_text,
                                     const std::filesystem::path& base_directory) {
  NEARCUT_ASSIGN_OR_RETURN(const Json document, parse_toml(toml_text, kDescription));
  SettingsReader reader(document, std::string(kDescription));
  NodeConfig config{.id = reader.get_required<std::string>("id"),
                    .worker_threads = count_usable_processors()};
  const auto role = reader.get_choice("role", {"storage", "compute"});
  if (!role) {
    reader.record_error("'role' is required");
  }
  config.role = role == "storage" ? NodeRole::storage : NodeRole::compute;
  for (const auto& path : reader.get_required<std::vector<std::string>>("data_directories")) {
    config.data_directories.push_back((base_directory / path).lexically_normal());
  }
  config.etcd_endpoints = reader.get_required<std::vector<std::string>>("etcd_endpoints");
  config.cluster_secret_file =
      base_directory / reader.get_required<std::string>("cluster_secret_file");
  config.root_token_sha256 = to_lower_case(reader.get_required<std::string>("root_token_sha256"));
  read_settings(reader, config);
  read_storage_settings(reader, config);
  read_tls_settings(reader, base_directory, config);
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  NEARCUT_RETURN_IF_ERROR(check_settings(config));
  return config;
}

Result<NodeConfig> load_node_config(const std::filesystem::path& path) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string text, read_file(path));
  Result<NodeConfig> config =
      parse_node_config(text, std::filesystem::absolute(path).parent_path());
  if (!config) {
    return make_error(config.error().code, "'{}': {}", path.string(), config.error().message);
  }
  NEARCUT_RETURN_IF_ERROR(check_owner_only(config->tls_files.key_file));
  NEARCUT_ASSIGN_OR_RETURN(config->cluster_secret, read_secret(config->cluster_secret_file));
  return config;
}

bool is_catalog_follower(const NodeConfig& config) {
  return !config.catalog_relays.empty() &&
         std::ranges::count(config.catalog_relays, config.id, &RelayAddress::id) == 0;
}

EtcdOptions make_etcd_options(const NodeConfig& config) {
  return {.endpoints = config.etcd_endpoints,
          .tls = config.tls_files,
          .source_host = config.transport_address.host};
}

}  // namespace nearcut
