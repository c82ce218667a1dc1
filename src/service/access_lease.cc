#include "service/access_lease.h"

#include <algorithm>
#include <ctime>
#include <future>
#include <sstream>

#include "base/hash.h"
#include "base/text.h"
#include "catalog/backup.h"
#include "catalog/data_catalog.h"
#include "catalog/users.h"
#include "service/blocking_handler.h"

namespace nearcut {
namespace {

constexpr MessageType kRefreshRules{Channel::node, 1};
constexpr MessageType kGetRuleVersion{Channel::node, 2};
constexpr std::chrono::milliseconds kRefreshTimeout{1500};
constexpr std::chrono::milliseconds kDigestTimeout{1000};
constexpr std::size_t kMaxWitnessCount = 5;

std::chrono::nanoseconds get_time_since_boot() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

/// Selects by hash, because nodes with consecutive ids tend to share a rack.
std::vector<NodeId> select_witnesses(const std::vector<Member>& members) {
  std::vector<NodeId> ids;
  for (const Member& member : members) {
    if (member.role == NodeRole::storage) {
      ids.push_back(member.id);
    }
  }
  std::ranges::stable_sort(ids, {},
                           [](const NodeId& id) { return compute_crc32c(as_byte_span(id)); });
  ids.resize(std::min(ids.size(), kMaxWitnessCount));
  return ids;
}

std::string format_access_rules(const CatalogCache& catalog) {
  std::string text;
  for (const CatalogCache::Entry& entry : catalog.list_entries(kUsersPrefix)) {
    text += fmt::format("{}={}\n", entry->key, entry->value);
  }
  for (const CatalogCache::Entry& entry : catalog.list_entries(get_dataset_key(""))) {
    if (DatasetRecord record; record.ParseFromString(entry->value)) {
      for (const std::string& user_name : record.allowed_users()) {
        text += fmt::format("{}={}\n", entry->key, user_name);
      }
    }
  }
  return text;
}

std::string format_rule_version(const RuleVersion& version) {
  return fmt::format("{} {} {}", version.digest, version.catalog_revision, version.catalog_epoch);
}

/// Returns whether `version` has every change that a witness with `witness_text` has.
bool includes_rule_version(const RuleVersion& version, const std::string& witness_text) {
  RuleVersion witness;
  std::istringstream(witness_text) >> witness.digest >> witness.catalog_revision >>
      witness.catalog_epoch;
  return witness.digest == version.digest ||
         (!witness.digest.empty() && witness.catalog_epoch == version.catalog_epoch &&
          witness.catalog_revision <= version.catalog_revision);
}

/// Returns as soon as a majority of `witness_ids` has confirmed `version`, or no longer can.
bool collect_majority(Rpc& rpc, const std::vector<NodeId>& witness_ids,
                      const RuleVersion& version) {
  struct Votes {
    std::int64_t missing_approval_count;
    std::int64_t missing_rejection_count;
    std::promise<bool> outcome;
  };
  const std::int64_t witness_count = std::ssize(witness_ids);
  const auto votes = std::make_shared<Votes>(Votes{witness_count / 2 + 1, (witness_count + 1) / 2});
  std::future<bool> outcome = votes->outcome.get_future();
  const auto count_vote = [votes, version](const Result<IncomingMessage>& response) {
    const bool is_approval = response && includes_rule_version(version, response->header);
    if (--(is_approval ? votes->missing_approval_count : votes->missing_rejection_count) == 0) {
      votes->outcome.set_value(is_approval);
    }
  };
  for (const NodeId& id : witness_ids) {
    rpc.call(id, {kGetRuleVersion}, kDigestTimeout, count_vote);
  }
  return witness_count > 0 && outcome.get();
}

}  // namespace

AccessLease::AccessLease(Rpc& rpc, CatalogCache& catalog, const Membership& membership)
    : rpc_(rpc),
      catalog_(catalog),
      membership_(membership),
      has_caught_up_(catalog.is_synchronized()) {
  set_blocking_handler(rpc, kGetRuleVersion, digest_thread_, [this](const IncomingMessage&) {
    return RpcResponse{has_caught_up_ ? format_rule_version(summarize_rules().version) : ""};
  });
  set_blocking_handler(rpc, kRefreshRules, refresh_thread_,
                       [this](const IncomingMessage& request) -> Result<RpcResponse> {
                         if (!catalog_.try_refresh(request.header)) {
                           return make_error(ErrorCode::unavailable, "etcd is unavailable");
                         }
                         return RpcResponse{};
                       });
}

void AccessLease::start() {
  if (has_caught_up_) {
    return;
  }
  catch_up_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    set_thread_name("access-catch-up");
    while (!confirm_catalog() && sleep_unless_stopped(stop_token, kDuration)) {
    }
  });
}

void AccessLease::stop() {
  catch_up_thread_ = {};
  digest_thread_.stop();
  refresh_thread_.stop();
}

Status AccessLease::confirm_catalog() {
  const auto arrival_time = get_time_since_boot();
  if (arrival_time < expiry_time_.load()) {
    return {};
  }
  const std::lock_guard lock(renewal_mutex_);
  if (arrival_time < expiry_time_.load()) {
    return {};
  }
  if (renewal_status_ || failure_time_ < arrival_time) {
    renewal_status_ = renew_lease();
  }
  return renewal_status_;
}

/// Requires `renewal_mutex_`.
Status AccessLease::renew_lease() {
  // The lease starts before the requests, so that a pause during them cannot extend it.
  const auto start_time = get_time_since_boot();
  const RuleSummary summary = summarize_rules();
  if (!collect_majority(rpc_, summary.witness_ids, summary.version) &&
      !catalog_.try_refresh(kCatalogPrefix)) {
    failure_time_ = get_time_since_boot();
    return make_error(
        ErrorCode::unavailable,
        "this node cannot check tokens: neither etcd nor a majority of the storage "
        "nodes [{}] confirms that its user data are current; retry at another gateway",
        join_names(summary.witness_ids));
  }
  expiry_time_ = start_time + kDuration;
  has_caught_up_ = true;
  return {};
}

Status AccessLease::publish_writes() {
  const std::string key(kCatalogPrefix);
  const auto members = membership_.get_members();
  const std::vector<NodeId> member_ids = list_node_ids(*members);
  const auto responses = rpc_.call_all_and_wait(member_ids, kRefreshRules, key, kRefreshTimeout);
  if (std::ranges::all_of(responses, [](const auto& response) { return response.has_value(); })) {
    return {};
  }
  const std::vector<NodeId> witness_ids = select_witnesses(*members);
  std::vector<NodeId> outdated_ids;
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (!responses[index] && std::ranges::count(witness_ids, member_ids[index]) > 0) {
      outdated_ids.push_back(member_ids[index]);
    }
  }
  if (outdated_ids.size() > witness_ids.size() / 2) {
    return make_error(ErrorCode::unavailable,
                      "the change is stored, but nodes that cannot reach etcd may ignore it, "
                      "because the storage nodes [{}] did not confirm it; repeat the command",
                      join_names(outdated_ids));
  }
  // The members that did not answer cannot renew their leases without the change.
  std::this_thread::sleep_for(kDuration);
  return {};
}

AccessLease::RuleSummary AccessLease::summarize_rules() {
  const std::lock_guard lock(summary_mutex_);
  if (const std::int64_t revision = catalog_.get_revision();
      revision != summary_.version.catalog_revision) {
    const CatalogCache::Entry epoch = catalog_.find_entry(kCatalogEpochKey);
    summary_.witness_ids = select_witnesses(*membership_.get_members());
    summary_.version = {compute_sha256(as_byte_span(format_access_rules(catalog_) +
                                                    join_names(summary_.witness_ids))),
                        revision, epoch ? epoch->value : ""};
  }
  return summary_;
}

}  // namespace nearcut
