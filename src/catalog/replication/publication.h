#pragma once

// A write is acknowledged only after a later publication is complete; see LeaseProtocol. A rollback
// of etcd forks the catalog's history, but all complete publications lie on one branch. The catalog
// lists its publications, so that two copies are compared without etcd and without revisions.

#include <cstdint>
#include <string_view>
#include <vector>

#include "etcd/etcd_client.h"

namespace nearcut {

/// Holds a PublicationChain.
inline constexpr std::string_view kPublicationKey = "catalog/lease/v1/publication";

/// Its keys name the latest complete publications.
inline constexpr std::string_view kCompletionPrefix = "completions/v1/";

struct Publication {
  /// Counts from 1. Every catalog has the publication 0.
  std::int64_t index = 0;
  std::uint64_t id = 0;

  bool operator==(const Publication&) const = default;
};

/// The latest publications of one state of the catalog.
class PublicationChain {
 public:
  static constexpr std::size_t kMaxLength = 128;

  /// `entry` is that of kPublicationKey, or null if it is absent.
  [[nodiscard]] static PublicationChain parse_entry(const KeyValue* entry);
  [[nodiscard]] static PublicationChain find_in_entries(const std::vector<KeyValue>& entries);

  [[nodiscard]] Publication get_last() const;
  /// Returns the etcd revision of get_last().
  [[nodiscard]] std::int64_t get_revision() const { return revision_; }

  /// Returns whether `publication` is listed, and so certainly precedes this state.
  [[nodiscard]] bool lists_publication(const Publication& publication) const;

  /// Returns whether this state has every complete publication of one that ends with `last`.
  [[nodiscard]] bool covers_publication(const Publication& last) const;

  /// Returns whether `publication` is listed, and it or a later listed one is in `completions`.
  [[nodiscard]] bool is_complete(const Publication& publication,
                                 const std::vector<Publication>& completions) const;

  /// If true, get_last() must be complete before the transaction of append_publication() is sent,
  /// because that drops the older half of the chain.
  [[nodiscard]] bool is_full() const { return ids_.size() >= kMaxLength; }

  /// Returns a transaction that is conditional on this chain.
  [[nodiscard]] Transaction append_publication() const;

 private:
  std::int64_t revision_ = 0;
  std::int64_t dropped_count_ = 0;
  std::vector<std::uint64_t> ids_;
};

[[nodiscard]] Transaction make_completion_transaction(const Publication& publication);

/// Parses the entries below kCompletionPrefix.
[[nodiscard]] Result<std::vector<Publication>> parse_completions(const RangeResult& range);

/// Orders the copies of a catalog, of which etcd holds `etcd_chain` and `completions`. The copies
/// with the highest rank are on the branch of all complete publications.
[[nodiscard]] int rank_branch(const PublicationChain& copy, const PublicationChain& etcd_chain,
                              const std::vector<Publication>& completions);

}  // namespace nearcut
