#include "executor/stored_checkpoints.h"

#include <bit>

#include "base/hash.h"
#include "net/handshake.h"
#include "plan/reuse/stream_identity.h"

namespace nearcut {
namespace {

using schedule::Subtree;

/// The layout of PartialKey::variant.
struct CheckpointName {
  std::array<std::byte, 24> job_digest{};
  Subtree subtree;
};

template <typename Digest>
Digest compute_digest(const std::string& text) {
  const std::string digits = compute_sha256(as_byte_span(text));
  Digest digest{};
  for (std::size_t index = 0; index < digest.size(); ++index) {
    digest[index] = static_cast<std::byte>(std::stoi(digits.substr(2 * index, 2), nullptr, 16));
  }
  return digest;
}

PartialGroup compute_group(const JobKey& key) {
  return compute_digest<PartialGroup>(
      fmt::format("checkpoints {} {} {}", key.user_name.size(), key.user_name, key.job_id));
}

/// JobIdentity::job_id implies the computation, and the protocol version the layout of partials.
PartialKey make_key(const JobIdentity& job, const Subtree& subtree) {
  const CheckpointName name{compute_digest<decltype(CheckpointName::job_digest)>(
                                fmt::format("{} {}", kProtocolVersion, job.job_id)),
                            subtree};
  return {compute_group({job.user, job.group_id}),
          std::bit_cast<decltype(PartialKey::variant)>(name)};
}

PartialKey make_root_key(const JobIdentity& job, const Subtree& root) {
  return {compute_digest<PartialGroup>(fmt::format("roots {} {}", kProtocolVersion, job.reuse_id)),
          std::bit_cast<decltype(PartialKey::variant)>(CheckpointName{.subtree = root})};
}

}  // namespace

std::vector<Subtree> StoredCheckpoints::list_checkpoints(const JobIdentity& job) {
  const PartialKey job_key = make_key(job, {});
  const auto job_digest = std::bit_cast<CheckpointName>(job_key.variant).job_digest;
  store_.renew_checkpoints(job_key.group);
  std::vector<Subtree> subtrees;
  for (const PartialKey& key : store_.LocalPartialStore::list_keys(job_key.group)) {
    if (const auto name = std::bit_cast<CheckpointName>(key.variant);
        name.job_digest == job_digest) {
      subtrees.push_back(name.subtree);
    }
  }
  return subtrees;
}

void StoredCheckpoints::write_checkpoint(const JobIdentity& job,
                                         const std::vector<std::string>& dataset_uuids,
                                         const Subtree& subtree,
                                         std::shared_ptr<const Block> partial) {
  store_.write_shared_entry(make_key(job, subtree), std::move(partial),
                            {.dataset_uuids = dataset_uuids, .is_checkpoint = true});
}

void StoredCheckpoints::remove_checkpoint(const JobIdentity& job, const Subtree& subtree) {
  store_.remove_entry(make_key(job, subtree));
}

std::vector<Subtree> StoredCheckpoints::list_cached_roots(const JobIdentity& job) {
  std::vector<Subtree> roots;
  for (const PartialKey& key : store_.LocalPartialStore::list_keys(make_root_key(job, {}).group)) {
    roots.push_back(std::bit_cast<CheckpointName>(key.variant).subtree);
  }
  return roots;
}

void StoredCheckpoints::write_cached_root(const JobIdentity& job,
                                          const std::vector<std::string>& dataset_uuids,
                                          const Subtree& root, std::shared_ptr<const Block> partial,
                                          double input_bytes) {
  EntryInfo info{.dataset_uuids = dataset_uuids,
                 .locality_id = compute_crc32c(as_byte_span(job.reuse_id))};
  estimate_savings(static_cast<std::uint64_t>(input_bytes), info);
  store_.write_shared_entry(make_root_key(job, root), std::move(partial), std::move(info));
}

std::optional<Block> StoredCheckpoints::read_partial(const JobIdentity& job,
                                                     const Subtree& subtree) {
  // Unlike copy_entry(), this counts as a use of the entry.
  if (const auto root = job.reuse_id.empty()
                            ? nullptr
                            : store_.LocalPartialStore::read_entry(make_root_key(job, subtree))) {
    return copy_to_block(root->get_bytes());
  }
  return store_.copy_entry(make_key(job, subtree));
}

void StoredCheckpoints::load_checkpoint(WorkId work_id, const JobIdentity& job,
                                        const Subtree& subtree) {
  threads_.post([this, work_id, subtree, job = JobIdentity(job)] {
    const DiskClientScope disk_client(make_query_client(job.user, /*is_small=*/false));
    exchange_thread_observer(this);
    scheduler_.post_input(
        [work_id, partial = read_partial(job, subtree)](Scheduler& scheduler) mutable {
          scheduler.handle_checkpoint_loaded(work_id, std::move(partial));
        });
  });
}

void StoredCheckpoints::remove_job(const JobKey& key) {
  for (const PartialKey& entry_key : store_.LocalPartialStore::list_keys(compute_group(key))) {
    store_.remove_entry(entry_key);
  }
}

void StoredCheckpoints::stop_loads() {
  is_stopping_ = true;
  threads_.stop();
}

}  // namespace nearcut
