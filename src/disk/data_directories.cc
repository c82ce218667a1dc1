#include "disk/data_directories.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/hash.h"

namespace nearcut {
namespace {

std::string append_checksum(std::string_view line) {
  return fmt::format("{}\n{:08x}\n", line, compute_crc32c(as_byte_span(line)));
}

/// Returns the line that names the directory and its node. A directory with a missing or damaged
/// label counts as a new disk.
Result<std::string> read_or_create_label(const std::filesystem::path& directory,
                                         const std::string& id) {
  const std::filesystem::path path = directory / "label";
  const std::string prefix = fmt::format("nearcut data directory version=1 node={} id=", id);
  const std::string contents = read_file(path).value_or("");
  std::string label = contents.substr(0, contents.find('\n'));
  if (contents != append_checksum(label)) {
    label = prefix + generate_random_hex(16);
    NEARCUT_RETURN_IF_ERROR(write_file_atomically(path, append_checksum(label)));
  }
  if (!label.starts_with(prefix)) {
    return make_error(ErrorCode::failed_precondition,
                      "node '{}' cannot use another node's directory: '{}' reads '{}'", id,
                      path.string(), label);
  }
  return label;
}

}  // namespace

Result<DataDirectoryLocks> lock_data_directories(
    const std::vector<std::filesystem::path>& directories, const std::string& node_id) {
  DataDirectoryLocks locks;
  std::string labels;
  for (const std::filesystem::path& directory : directories) {
    NEARCUT_RETURN_IF_ERROR(create_private_directories(directory));
    NEARCUT_ASSIGN_OR_RETURN(File file, File::open(directory, O_RDONLY | O_DIRECTORY));
    if (flock(file.get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
      return make_error(ErrorCode::failed_precondition,
                        "the data directory '{}' is used by another process, or is listed twice",
                        directory.string());
    }
    locks.locked_directories.push_back(std::move(file));
    NEARCUT_ASSIGN_OR_RETURN(const std::string label, read_or_create_label(directory, node_id));
    labels += label;
  }
  locks.disk_id = compute_sha256(as_byte_span(labels)).substr(0, 16);
  return locks;
}

}  // namespace nearcut
