#include "cluster_simulation/disk_damage.h"

#include "cluster_simulation/os/random.h"
#include "cluster_simulation/report.h"

namespace nearcut::cluster_simulation {
namespace {

constexpr auto kDetectionTime = 5s;

/// Returns the paths of the intact shards and blobs below the root of a disk.
std::set<std::string> list_replica_files(const Inode& root) {
  std::set<std::string> paths;
  for (const auto& [path, inode] : list_files(root)) {
    const std::string_view name = std::string_view(path).substr(kDataDirectoryName.size());
    if ((name.starts_with("/shards/") || name.starts_with("/blobs/")) && !name.ends_with(".json") &&
        !name.ends_with(".tmp") && !inode->is_corrupt) {
      paths.insert(path);
    }
  }
  return paths;
}

void remove_paths_on_disk(std::set<std::string>& paths, const Inode& root) {
  for (const std::string& path : list_replica_files(root)) {
    paths.erase(path);
  }
}

}  // namespace

void erase_disk(FileSystem& disk) {
  for (const auto& [name, directory] : disk.root->contents.entries) {
    directory->contents = directory->durable_contents = {};
  }
}

void DiskDamage::empty_disk() {
  Machine& machine = *draw_element(cluster_.storage_nodes);
  FileSystem& disk = *draw_element(machine.disks);
  if (!try_begin_damage(machine, list_replica_files(*disk.root))) {
    return;
  }
  count_event("fault: disk emptied", disk.name);
  erase_disk(disk);
  if (draw_one_in(4)) {
    machine.stop_service();
    machine.start_service();
  }
}

void DiskDamage::revert_disk() {
  Machine& machine = *draw_element(cluster_.storage_nodes);
  FileSystem& disk = *draw_element(machine.disks);
  const std::shared_ptr<Inode> stale_root = copy_tree(*disk.root);
  sleep_for(draw_duration(1s, 10s));
  std::set<std::string> newer_paths = list_replica_files(*disk.root);
  remove_paths_on_disk(newer_paths, *stale_root);
  if (try_begin_damage(machine, std::move(newer_paths))) {
    count_event("fault: disk stale", disk.name);
    machine.stop_service();
    disk.root = stale_root;
    machine.start_service();
  }
}

void DiskDamage::corrupt_files() {
  const Machine& machine = *draw_element(cluster_.storage_nodes);
  const FileSystem& disk = *draw_element(machine.disks);
  std::set<std::string> paths = list_replica_files(*disk.root);
  std::erase_if(paths, [](const std::string&) { return !draw_one_in(3); });
  if (!try_begin_damage(machine, paths)) {
    return;
  }
  has_corruption_ = true;
  const auto files = list_files(*disk.root);
  for (const std::string& path : paths) {
    count_event("fault: file corrupt", disk.name + "/" + path);
    Inode& file = *files.at(path);
    std::string& bytes = file.contents.bytes;
    const std::int64_t offset = draw_integer(0, std::ssize(bytes) - 1);
    bytes[offset] ^= 1;
    bytes.resize(draw_one_in(4) ? offset : std::ssize(bytes));
    file.durable_contents = file.contents;
    file.is_corrupt = true;
  }
}

void DiskDamage::wait_for_detection() const {
  if (has_damage_) {
    sleep_for(kDetectionTime +
              (has_corruption_ ? cluster_.get_common_config().scrub_interval : 0s));
  }
}

bool DiskDamage::try_begin_damage(const Machine& machine, std::set<std::string> paths) {
  for (const Machine* other : cluster_.storage_nodes) {
    for (const FileSystem* disk : other->disks) {
      if (other != &machine) {
        remove_paths_on_disk(paths, *disk->root);
      }
    }
  }
  return !std::exchange(has_damage_, true) || paths.empty();
}

}  // namespace nearcut::cluster_simulation
