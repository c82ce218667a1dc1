#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "scan/shared_scan.h"
#include "stream/matchable_plan.h"
#include "stream/observing_source.h"
#include "stream/region_reader.h"

namespace nearcut {

/// Lets the members of a shared scan whose chains begin alike run those filters once. A member, the
/// leader, passes its buffers on to each follower whose columns it covers, at the last stream that
/// both have in common. The follower then skips the input of those rows, and computes all others
/// itself. No member waits for another, so each can end or leave the scan at any time.
class SharedPrefix final : public ObservingSource {
 public:
  /// Converts the indices of stream 0 to those of the dataset.
  using RegionTranslator = std::function<Region(const Region&)>;

  /// `source` reads only `scan`, for a pipeline of `stages` that has statistics. The arguments must
  /// outlive this object.
  SharedPrefix(ScanMember& member, BufferSource& source, const ScanRequest& scan,
               RegionTranslator to_dataset_region, std::span<const Stage> stages)
      : member_(member),
        source_(source),
        scan_(scan),
        to_dataset_region_(std::move(to_dataset_region)),
        stages_(stages) {}

  /// Returns those of the rows `lat` of stream 0 that the source still has to deliver.
  [[nodiscard]] IndexRange find_missing_rows(std::int64_t time_index, IndexRange lat) const {
    return inputs_.front()->find_missing_rows(time_index, lat);
  }

  /// Ends the exchange with other members for the current region.
  void close_streams();

  Status stream_region(const Region& region, BufferSink& sink) override;
  Status skip_region(const Region& region) override { return source_.skip_region(region); }
  void add_stage_input(StageInput& input) override { inputs_.push_back(&input); }
  [[nodiscard]] bool observes_stream(std::size_t stream_index) const override;
  void observe_buffer(std::size_t stream_index, const Buffer& buffer) override;
  [[nodiscard]] Status get_delivery_status() const override { return delivery_status_; }

 private:
  struct Link {
    SharedPrefix* follower;
    std::size_t stream_index = 0;
    /// Both convert the follower's indices to the leader's.
    std::int64_t time_shift = 0;
    StreamMatch match;
  };

  [[nodiscard]] std::optional<Link> find_link(SharedPrefix& follower) const;
  void add_follower(SharedPrefix& follower);
  /// Runs the follower's filters on its rows `lat`, which `buffer` holds.
  [[nodiscard]] Status deliver_rows(const Link& link, const Buffer& buffer, IndexRange lat);
  /// Skips the rows before stream `stream_index` that its missing rows do not need.
  void skip_upstream_rows(std::size_t stream_index, const SharedPrefix& leader);

  ScanMember& member_;
  BufferSource& source_;
  const ScanRequest& scan_;
  const RegionTranslator to_dataset_region_;
  const std::span<const Stage> stages_;
  std::vector<StageInput*> inputs_;
  Region dataset_region_;
  Status delivery_status_;
  /// Widest first, since a follower can lead the narrower ones at a later stream.
  std::vector<Link> links_;
  /// For each stream, the columns of the buffer that a leader delivers.
  std::vector<std::vector<Column>> columns_{stages_.size()};
};

}  // namespace nearcut
