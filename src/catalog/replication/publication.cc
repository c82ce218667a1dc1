#include "catalog/replication/publication.h"

#include <algorithm>

#include "base/hash.h"
#include "catalog/replication/publication.pb.h"

namespace nearcut {

PublicationChain PublicationChain::parse_entry(const KeyValue* entry) {
  PublicationChain chain;
  StoredPublications stored;
  if (entry != nullptr && stored.ParseFromString(entry->value) && !stored.ids().empty()) {
    chain.dropped_count_ = stored.dropped_count();
    chain.ids_.assign(stored.ids().begin(), stored.ids().end());
    // A transaction that arrives again after a rollback is another publication.
    chain.ids_.back() ^= entry->mod_revision;
  }
  chain.revision_ = entry != nullptr ? entry->mod_revision : 0;
  return chain;
}

PublicationChain PublicationChain::find_in_entries(const std::vector<KeyValue>& entries) {
  const auto entry = std::ranges::find(entries, kPublicationKey, &KeyValue::key);
  return parse_entry(entry == entries.end() ? nullptr : &*entry);
}

Publication PublicationChain::get_last() const {
  return {dropped_count_ + std::ssize(ids_), ids_.empty() ? 0 : ids_.back()};
}

bool PublicationChain::lists_publication(const Publication& publication) const {
  const std::int64_t offset = publication.index - dropped_count_ - 1;
  return offset >= 0 && offset < std::ssize(ids_) && ids_[offset] == publication.id;
}

bool PublicationChain::covers_publication(const Publication& last) const {
  // A complete publication follows the dropped ones, so no other branch has one among them.
  return last.index <= dropped_count_ || lists_publication(last);
}

bool PublicationChain::is_complete(const Publication& publication,
                                   const std::vector<Publication>& completions) const {
  return lists_publication(publication) &&
         std::ranges::any_of(completions, [&](const Publication& completion) {
           return completion.index >= publication.index && lists_publication(completion);
         });
}

Transaction PublicationChain::append_publication() const {
  const std::int64_t drop_count = is_full() ? kMaxLength / 2 : 0;
  StoredPublications stored;
  stored.set_dropped_count(dropped_count_ + drop_count);
  stored.mutable_ids()->Assign(ids_.begin() + drop_count, ids_.end());
  stored.add_ids(std::stoull(generate_random_hex(sizeof(std::uint64_t)), nullptr, 16));
  const std::string key(kPublicationKey);
  return {.conditions = {{key, revision_}}, .puts = {{key, stored.SerializeAsString()}}};
}

Transaction make_completion_transaction(const Publication& publication) {
  StoredCompletion stored;
  stored.set_index(publication.index);
  stored.set_id(publication.id);
  // Concurrent publications complete in any order, so they must not share a key.
  const std::size_t slot = publication.index % PublicationChain::kMaxLength;
  return {.puts = {{fmt::format("{}{}", kCompletionPrefix, slot), stored.SerializeAsString()}}};
}

Result<std::vector<Publication>> parse_completions(const RangeResult& range) {
  std::vector<Publication> publications;
  for (const KeyValue& entry : range.entries) {
    StoredCompletion stored;
    if (!stored.ParseFromString(entry.value)) {
      return make_error(ErrorCode::data_loss, "catalog record '{}' is malformed", entry.key);
    }
    publications.push_back({stored.index(), stored.id()});
  }
  return publications;
}

int rank_branch(const PublicationChain& copy, const PublicationChain& etcd_chain,
                const std::vector<Publication>& completions) {
  if (!std::ranges::all_of(completions,
                           std::bind_front(&PublicationChain::covers_publication, &copy))) {
    return 0;
  }
  // etcd's branch has completed nothing since the fork, so the other one may have.
  return etcd_chain.covers_publication(copy.get_last()) ? 1 : 2;
}

}  // namespace nearcut
