#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace nearcut {

/// The key of etcd.yml that lists each member's name, peer_url and client_url. etcd ignores it.
inline constexpr const char* kEtcdMembersKey = "nearcut-members";

/// Waits until the etcd member of `config_path` can vote without endangering a write that its disk
/// may have lost, and then replaces this process with `etcd_program`. A member whose disk is empty
/// or unusable rejoins under a new id. Returns only on an error. The caller must run it again
/// whenever etcd exits.
[[nodiscard]] Status run_etcd_member(const std::filesystem::path& config_path,
                                     const std::string& etcd_program);

}  // namespace nearcut
