#pragma once

#include <optional>
#include <vector>

#include "base/digest.h"
#include "filters/normal_form.h"
#include "plan/query_plan.h"
#include "scan/partial_entry.h"

namespace nearcut {

struct RegridWeights;

enum class HorizontalAxis : std::uint8_t { lat, lon };

/// The time steps that one extent has in one time segment.
struct StoredSteps {
  /// In the indices of the stream. They may extend beyond the box.
  IndexRange time;
  /// Covers the dataset, the generation, the stored time indices and types, and the packings.
  Digest digest{};
};

/// Names the cells of a stream by what their bits depend on, equally in every box and dataset
/// version. That is possible if each earlier filter is cellwise, except for one averaging regrid.
class StreamIdentity {
 public:
  /// Returns nullopt for any other stream. `plan` must outlive the result.
  [[nodiscard]] static std::optional<StreamIdentity> identify_stream(const QueryPlan& plan,
                                                                     std::size_t stream_index);

  /// Like identify_stream(), for a stream whose one regrid bins a swath. Of the result, only
  /// write_chain() and write_bins() may be used.
  [[nodiscard]] static std::optional<StreamIdentity> identify_binned_stream(
      const QueryPlan& plan, std::size_t stream_index);

  /// Returns the index of the stage that regrids, if the stream after it has an identity.
  [[nodiscard]] static std::optional<std::size_t> find_regrid_stage(const QueryPlan& plan);

  [[nodiscard]] const QueryPlan& get_plan() const { return *plan_; }

  /// Writes the earlier filters and the level.
  void write_chain(std::int64_t level_index, NormalForm& form) const;
  /// Writes the rows and the columns of `region`.
  void write_area(const Region& region, NormalForm& form) const;
  /// Writes the stored values of the steps `time`.
  void write_steps(IndexRange time, NormalForm& form) const;

  /// Writes the box, the cells and periods of `region`, and the stored values of their pages.
  void write_bins(const Region& region, NormalForm& form) const;

  /// Returns those that overlap `time`, in order.
  [[nodiscard]] std::vector<StoredSteps> list_stored_steps(IndexRange time) const;

  /// Returns for each of `cells` a digest of the stored cells that it reads, halo included, and of
  /// their weights. It differs where the edge of a box or the longitude seam changes those.
  [[nodiscard]] std::vector<Digest> compute_cell_digests(HorizontalAxis axis,
                                                         IndexRange cells) const;

  /// Returns for each of `cells` the dataset indices that it reads, which may be none. Longitude
  /// indices may lie past the ends of the axis.
  [[nodiscard]] std::vector<IndexRange> list_stored_ranges(HorizontalAxis axis,
                                                           IndexRange cells) const;

  /// Returns the region of stream 0 that `region` reads.
  [[nodiscard]] Region get_source_region(const Region& region) const;

 private:
  StreamIdentity(const QueryPlan& plan, std::size_t stream_index, const RegridWeights* weights)
      : plan_(&plan), stream_index_(stream_index), weights_(weights) {}

  /// Calls `visitor(taps, shift)` for each of `cells`. Adding `shift` gives dataset indices.
  template <typename Visitor>
  void visit_cells(HorizontalAxis axis, IndexRange cells, const Visitor& visitor) const;
  /// Calls `visitor` with the numbers on which the bits of each of `cells` depend.
  template <typename Visitor>
  void visit_cell_numbers(HorizontalAxis axis, IndexRange cells, const Visitor& visitor) const;

  const QueryPlan* plan_;
  std::size_t stream_index_;
  /// Null without a regrid.
  const RegridWeights* weights_;
};

/// Starts the description of an entry of `kind`, with the versions of its format and the kernels.
[[nodiscard]] NormalForm begin_entry_form(std::string_view kind);

[[nodiscard]] Digest compute_form_digest(const NormalForm& form);

/// Describes an entry of `task` that replaces reading `chunk_bytes` of uncompressed chunks. The
/// entries of one run with equal `form` are read together.
[[nodiscard]] EntryInfo describe_entry(const QueryPlan& plan, TaskId task, NormalForm form,
                                       std::uint64_t chunk_bytes);

/// Sets the savings of an entry that replaces reading `chunk_bytes` of uncompressed chunks.
void estimate_savings(std::uint64_t chunk_bytes, EntryInfo& info);

}  // namespace nearcut
