#include "job/pixel_counting.h"

#include <fmt/format.h>

#include <cstring>

#include "plan/swath/pixel_chain.h"
#include "result/buffer_view.h"

namespace nearcut {
namespace {

class CountSink final : public ResultSink {
 public:
  explicit CountSink(const std::function<Status()>& maintain_connection)
      : maintain_connection_(maintain_connection) {}

  Status accept_plan(const QueryPlan& plan, std::function<Status()>) override {
    pinned_versions = plan.pinned_versions;
    counts.resize(plan.result_schema.grid.lon->size());
    return {};
  }
  Status accept_description(ResultDescription) override { return {}; }
  Status accept_progress(const QueryProgress&) override { return maintain_connection_(); }

  Status accept_frame(ByteSpan frame) override {
    NEARCUT_ASSIGN_OR_RETURN(const ResultBufferView buffer, parse_result_buffer(frame));
    const IndexRange bands = buffer.header.region.lon;
    if (intersect_ranges(bands, {0, std::ssize(counts)}) != bands ||
        buffer.values.size() != bands.size() * sizeof(std::int64_t)) {
      return make_error(ErrorCode::internal, "the counts of bands {}:{} have {} bytes", bands.begin,
                        bands.end, buffer.values.size());
    }
    std::memcpy(counts.data() + bands.begin, buffer.values.data(), buffer.values.size());
    return {};
  }

  PinnedVersions pinned_versions;
  std::vector<std::int64_t> counts;

 private:
  const std::function<Status()>& maintain_connection_;
};

std::string get_member_prefix() { return fmt::format(",\"{}\":", kPixelCountsKey); }

/// `query_text` is a JSON object with at least one member.
std::string add_pixel_counts(std::string_view query_text, std::span<const std::int64_t> counts) {
  return fmt::format("{}{}[{}]}}", query_text.substr(0, query_text.rfind('}')), get_member_prefix(),
                     fmt::join(counts, ","));
}

}  // namespace

tl::expected<CountedQuery, QueryFailure> count_query_pixels(
    JobServices& services, JobClient& client, std::string_view query_text,
    const PinnedVersions& pinned_versions, const std::function<Status()>& maintain_connection) {
  QueryRequest request{.query_text = add_pixel_counts(query_text, {})};
  if (!pinned_versions.empty()) {
    request.cursor = {.pinned_versions = pinned_versions};
  }
  CountSink sink(maintain_connection);
  return run_job(services, client, std::move(request), sink).map([&](const std::string&) {
    return CountedQuery{add_pixel_counts(query_text, sink.counts), sink.pinned_versions};
  });
}

std::string remove_pixel_counts(const QueryPlan& plan) {
  const std::size_t offset = has_kind(*plan.result_schema.grid.lon, AxisKind::pixel)
                                 ? plan.query_text.rfind(get_member_prefix())
                                 : std::string::npos;
  return offset == std::string::npos ? plan.query_text : plan.query_text.substr(0, offset) + "}";
}

}  // namespace nearcut
