#include "job/usage_meter.h"

#include "base/hash.h"
#include "disk/state_file.h"
#include "service/blocking_handler.h"

namespace nearcut {
namespace {

/// UsageSelection. The response's header is a UsageLedgerList.
constexpr MessageType kListUsage{Channel::query, 60};
/// Outside the prefix that nodes cache.
constexpr std::string_view kUsagePrefix = "usage/v1/";
constexpr std::string_view kUsageFileName = "usage-v1";
constexpr std::chrono::seconds kSavingInterval{1};
constexpr std::chrono::minutes kPublicationInterval{10};
constexpr std::chrono::seconds kGatewayUsageTimeout{5};
constexpr std::size_t kProcessIdBytes = 8;
/// Keeps a ledger within one etcd transaction. Further datasets of a user share one row.
constexpr std::size_t kMaxDatasetRowCount = 2048;
constexpr const char* kOtherDatasetsName = "(other)";

void add_counters(const UsageRow& usage, UsageRow& total) {
  total.set_query_count(total.query_count() + usage.query_count());
  total.set_selected_bytes(total.selected_bytes() + usage.selected_bytes());
  total.set_read_bytes(total.read_bytes() + usage.read_bytes());
  total.set_delivered_bytes(total.delivered_bytes() + usage.delivered_bytes());
  total.set_cpu_microseconds(total.cpu_microseconds() + usage.cpu_microseconds());
}

const std::string& get_group_name(const UsageRow& row, const UsageSelection& selection) {
  return selection.is_by_dataset() ? row.dataset() : row.user();
}

/// Returns `ledger` with one row for each selected user or dataset.
UsageLedger select_rows(const UsageLedger& ledger, const UsageSelection& selection) {
  UsageLedger selected;
  selected.set_id(ledger.id());
  selected.set_update_count(ledger.update_count());
  if (const std::string month = ledger.id().substr(0, ledger.id().find('/'));
      month < selection.first_month() || month > selection.last_month()) {
    return selected;
  }
  std::map<std::string, UsageRow*> rows_by_name;
  for (const UsageRow& row : ledger.rows()) {
    if (selection.user().empty() ||
        (row.user() == selection.user() && row.user_id() == selection.user_id())) {
      if (UsageRow*& total = rows_by_name[get_group_name(row, selection)]; total != nullptr) {
        add_counters(row, *total);
      } else {
        total = selected.add_rows();
        *total = row;
      }
    }
  }
  return selected;
}

void add_rows(const UsageLedger& ledger, const UsageSelection& selection, ClusterUsage& usage) {
  for (const UsageRow& row : ledger.rows()) {
    add_counters(row, usage.rows[get_group_name(row, selection)]);
  }
}

}  // namespace

UsageMeter::UsageMeter(NodeContext& node)
    : node_(node), process_id_(generate_random_hex(kProcessIdBytes)) {
  set_blocking_handler(node.rpc, kListUsage, serving_thread_,
                       std::bind_front(&UsageMeter::serve_ledgers, this));
}

void UsageMeter::start() {
  load_ledgers();
  saver_.start("usage-saver", kSavingInterval,
               [this](const std::stop_token&) { return save_ledgers(); });
  publisher_.start("usage-publisher", kPublicationInterval,
                   [this](const std::stop_token&) { return publish_ledgers(); });
}

void UsageMeter::stop() {
  serving_thread_.stop();
  publisher_.stop();
  saver_.stop();
  std::ignore = save_ledgers();
}

void UsageMeter::add_usage(const UsageRow& usage) {
  const std::string id = get_current_ledger_id();
  const std::lock_guard lock(mutex_);
  Ledger& ledger = ledgers_[id];
  std::tuple key(usage.user(), usage.user_id(), usage.dataset());
  if (ledger.rows.size() >= kMaxDatasetRowCount && !ledger.rows.contains(key)) {
    std::get<2>(key) = kOtherDatasetsName;
  }
  if (const auto [entry, is_new] = ledger.rows.try_emplace(key, usage); is_new) {
    entry->second.set_dataset(std::get<2>(key));
  } else {
    add_counters(usage, entry->second);
  }
  ++ledger.update_count;
  has_unsaved_changes_ = true;
}

Result<ClusterUsage> UsageMeter::collect_usage(const UsageSelection& selection) {
  ClusterUsage usage;
  std::vector<NodeId> gateway_ids;
  const auto members = node_.membership.get_members();
  for (const Member& member : *members) {
    if (member.role == NodeRole::compute) {
      gateway_ids.push_back(member.id);
    }
  }
  // A gateway drops a ledger only after etcd has it, so etcd is read last.
  const auto responses = node_.rpc.call_all_and_wait(
      gateway_ids, kListUsage, selection.SerializeAsString(), kGatewayUsageTimeout);
  std::map<std::string, UsageLedger> local_ledgers;
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (auto list = responses[index].and_then(parse_header<UsageLedgerList>)) {
      for (UsageLedger& ledger : *list->mutable_ledgers()) {
        local_ledgers[ledger.id()].Swap(&ledger);
      }
    } else {
      usage.unreachable_gateway_ids.push_back(gateway_ids[index]);
    }
  }
  const auto add_page = [&](const std::vector<KeyValue>& entries) {
    for (const KeyValue& entry : entries) {
      if (UsageLedger ledger; ledger.ParseFromString(entry.value) &&
                              ledger.update_count() > local_ledgers[ledger.id()].update_count()) {
        local_ledgers.erase(ledger.id());
        add_rows(select_rows(ledger, selection), selection, usage);
      }
    }
  };
  const std::string& first = selection.first_month();
  const std::string common_text(first.begin(),
                                std::ranges::mismatch(first, selection.last_month()).in1);
  NEARCUT_RETURN_IF_ERROR(
      node_.etcd.get_prefix(std::string(kUsagePrefix) + common_text, {.on_page = add_page}));
  for (const auto& [id, ledger] : local_ledgers) {
    add_rows(ledger, selection, usage);
  }
  return usage;
}

void UsageMeter::load_ledgers() {
  const std::lock_guard lock(mutex_);
  for (const std::string& contents : read_state_files(node_.disks, kUsageFileName)) {
    UsageLedgerList list;
    if (!list.ParseFromString(contents)) {
      continue;
    }
    for (const UsageLedger& stored : list.ledgers()) {
      if (Ledger& ledger = ledgers_[stored.id()]; stored.update_count() > ledger.update_count) {
        ledger = {stored.update_count()};
        for (const UsageRow& row : stored.rows()) {
          ledger.rows[{row.user(), row.user_id(), row.dataset()}] = row;
        }
      }
    }
  }
}

UsageLedgerList UsageMeter::copy_ledgers() {
  UsageLedgerList list;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, ledger] : ledgers_) {
    UsageLedger& copy = *list.add_ledgers();
    copy.set_id(id);
    copy.set_update_count(ledger.update_count);
    for (const auto& [key, row] : ledger.rows) {
      *copy.add_rows() = row;
    }
  }
  return list;
}

Status UsageMeter::save_ledgers() {
  const std::lock_guard file_lock(file_mutex_);
  if (const std::lock_guard lock(mutex_); !std::exchange(has_unsaved_changes_, false)) {
    return {};
  }
  Status status =
      write_state_files(node_.disks, kUsageFileName, copy_ledgers().SerializeAsString());
  const std::lock_guard lock(mutex_);
  has_unsaved_changes_ |= !status;
  return status;
}

Status UsageMeter::publish_ledgers() {
  const UsageLedgerList list = copy_ledgers();
  for (const UsageLedger& copy : list.ledgers()) {
    if (const std::lock_guard lock(mutex_);
        ledgers_.at(copy.id()).published_count == copy.update_count()) {
      // The month may have ended since.
      if (copy.id() != get_current_ledger_id() &&
          ledgers_.at(copy.id()).update_count == copy.update_count()) {
        ledgers_.erase(copy.id());
        has_unsaved_changes_ = true;
      }
      continue;
    }
    const std::string key = std::string(kUsagePrefix) + copy.id();
    NEARCUT_ASSIGN_OR_RETURN(const auto entry, node_.etcd.get_key(key));
    UsageLedger stored;
    if (!entry || !stored.ParseFromString(entry->value) ||
        stored.update_count() < copy.update_count()) {
      NEARCUT_ASSIGN_OR_RETURN(
          const TransactionResult result,
          node_.etcd.commit_transaction({.conditions = {{key, entry ? entry->mod_revision : 0}},
                                         .puts = {{key, copy.SerializeAsString()}}}));
      if (!result.is_committed) {
        continue;
      }
    }
    const std::lock_guard lock(mutex_);
    ledgers_.at(copy.id()).published_count = copy.update_count();
  }
  return {};
}

Result<RpcResponse> UsageMeter::serve_ledgers(const IncomingMessage& request) {
  NEARCUT_ASSIGN_OR_RETURN(const auto selection, parse_header<UsageSelection>(request));
  UsageLedgerList list = copy_ledgers();
  // A crash then cannot lower a total that a user has seen.
  std::ignore = save_ledgers();
  for (UsageLedger& ledger : *list.mutable_ledgers()) {
    ledger = select_rows(ledger, selection);
  }
  return RpcResponse{list.SerializeAsString()};
}

std::string UsageMeter::get_current_ledger_id() const {
  const std::chrono::year_month_day date(
      std::chrono::floor<std::chrono::days>(std::chrono::system_clock::now()));
  return fmt::format("{:04}-{:02}/{}", static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), process_id_);
}

}  // namespace nearcut
