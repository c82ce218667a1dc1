#include "cluster_simulation/catalog_rollback.h"

#include <algorithm>
#include <ranges>

#include "catalog/replication/backup.h"
#include "catalog/replication/catalog_files.h"
#include "cluster_simulation/os/network.h"
#include "cluster_simulation/os/random.h"
#include "cluster_simulation/report.h"

namespace nearcut::cluster_simulation {
namespace {

constexpr const char* kOldBackupPath = "/backups/old";
constexpr const char* kCurrentBackupPath = "/backups/current";
constexpr auto kOperatorDelay = 7s;
constexpr auto kRefusalExpiryDelay = 11s;

void require_success(const Status& status) {
  if (!status) {
    report_violation("no recovery", status.error().message);
  }
}

}  // namespace

CatalogRollback::CatalogRollback(Cluster& cluster) : cluster_(cluster) {
  mount_file_system("backups");
}

void CatalogRollback::roll_back_etcd() {
  if (std::exchange(has_rolled_back_, true)) {
    return;
  }
  const EtcdStore snapshot = draw_one_in(5) ? EtcdStore() : cluster_.etcd.store;
  sleep_for(draw_duration(1s, 8s));
  count_event("fault: etcd rollback",
              fmt::format("from revision {} to {}", cluster_.etcd.store.get_revision(),
                          snapshot.get_revision()));
  identity_ = cluster_.etcd.store.get_value(std::string(kCatalogIdentityKey));
  cluster_.machines.front().stop_service();
  cluster_.etcd.store = snapshot;
  cluster_.machines.front().start_service();
}

void CatalogRollback::resolve_conflict() {
  if (!has_rolled_back_) {
    report_violation("no recovery", "a node refuses a catalog that was not rolled back");
  }
  count_event("catalog restore", "from the nodes' snapshots");
  sleep_for(kOperatorDelay);
  stop_nodes();
  std::vector<std::filesystem::path> paths;
  for (const Machine& machine : cluster_.machines) {
    for (const FileSystem* disk : machine.disks) {
      const std::filesystem::path directory = fmt::format("/{}/{}", disk->name, kDataDirectoryName);
      const auto snapshot = read_catalog_snapshot(directory / kCatalogSnapshotFile);
      const auto label = read_catalog_label(directory / kCatalogLabelFile);
      if (snapshot && make_catalog_label(*snapshot).identity == identity_) {
        paths.push_back(directory / kCatalogSnapshotFile);
      } else if (snapshot || (label && label->identity != identity_)) {
        // The node has only ever known a wrong catalog.
        std::filesystem::remove(directory / kCatalogSnapshotFile);
        std::filesystem::remove(directory / kCatalogLabelFile);
      }
    }
  }
  restore_latest_backup(paths, /*should_discard_newer_writes=*/false);
}

void CatalogRollback::save_old_backup() {
  has_old_backup_ = back_up_catalog(etcd_, kOldBackupPath).has_value() && !has_rolled_back_;
}

bool CatalogRollback::restore_old_backup_temporarily() {
  if (!has_old_backup_) {
    return false;
  }
  count_event("fault: old backup restored");
  require_success(back_up_catalog(etcd_, kCurrentBackupPath));
  stop_nodes();
  restore_latest_backup({kOldBackupPath}, /*should_discard_newer_writes=*/true);
  sleep_for(cluster_.get_common_config().garbage_collection_interval + 4s);
  count_event("catalog restore", "from the current backup");
  stop_nodes();
  restore_latest_backup({kCurrentBackupPath}, /*should_discard_newer_writes=*/true);
  return true;
}

void CatalogRollback::stop_nodes() {
  for (Machine& node : cluster_.machines | std::views::drop(1)) {
    node.stop_service();
  }
}

void CatalogRollback::restore_latest_backup(const std::vector<std::filesystem::path>& paths,
                                            bool should_discard_newer_writes) {
  const auto restore = [&]() -> Status {
    const RestoreOptions options{.paths = paths,
                                 .should_replace = true,
                                 .should_discard_newer_writes = should_discard_newer_writes};
    NEARCUT_ASSIGN_OR_RETURN(const auto path, restore_catalog(etcd_, options));
    record_log_line("restored " + path.string());
    return {};
  };
  // A delayed renewal can keep a lease alive for longer than a restore waits.
  if (!restore()) {
    sleep_for(get_network_conditions().max_delay);
    // The report of a stopped node can name writes that its disk has not saved.
    sleep_for(kRefusalExpiryDelay);
    require_success(restore());
  }
  std::ranges::for_each(cluster_.machines | std::views::drop(1), &Machine::start_service);
  require_success(resume_garbage_collection(etcd_));
}

}  // namespace nearcut::cluster_simulation
