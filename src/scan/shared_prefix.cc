#include "scan/shared_prefix.h"

#include <algorithm>
#include <memory>
#include <tuple>

#include "scan/shared_steps.h"
#include "stream/column_window.h"

namespace nearcut {
namespace {

/// Constraints count, because a reader may replace the values of the cells that violate them.
bool read_equal_values(const ScanRequest& left, const ScanRequest& right, IndexRange time) {
  const auto get_members = [](const ValueConstraint& constraint) {
    const auto& [variable_index, inclusive_min, inclusive_max, is_only_use] = constraint;
    return std::tuple(variable_index, inclusive_min, inclusive_max, is_only_use);
  };
  return left.variable_indices == right.variable_indices &&
         std::ranges::equal(left.constraints, right.constraints, {}, get_members, get_members) &&
         have_equal_steps(left, right, time);
}

/// Members with a higher value run first, so that they can lead the others.
ScanMember::Priority get_priority(const Region& region) {
  return {region.lon.size(), -region.lat.begin};
}

}  // namespace

Status SharedPrefix::stream_region(const Region& region, BufferSink& sink) {
  const auto close_prefix = [](SharedPrefix* prefix) { prefix->close_streams(); };
  const std::unique_ptr<SharedPrefix, decltype(close_prefix)> closer(this);
  dataset_region_ = to_dataset_region_(region);
  for (SharedPrefix* other : member_.list_open_prefixes()) {
    add_follower(*other);
    other->add_follower(*this);
  }
  member_.set_open_prefix(this);
  member_.set_priority(get_priority(dataset_region_));
  const Status status = source_.stream_region(region, sink);
  return delivery_status_ ? status : delivery_status_;
}

void SharedPrefix::close_streams() {
  member_.set_open_prefix(nullptr);
  links_.clear();
  for (SharedPrefix* other : member_.list_open_prefixes()) {
    std::erase_if(other->links_, [this](const Link& link) { return link.follower == this; });
  }
}

bool SharedPrefix::observes_stream(std::size_t stream_index) const {
  return std::ranges::find(links_, stream_index, &Link::stream_index) != links_.end();
}

void SharedPrefix::observe_buffer(std::size_t stream_index, const Buffer& buffer) {
  for (const Link& link : links_) {
    if (link.stream_index != stream_index) {
      continue;
    }
    SharedPrefix& follower = *link.follower;
    Status& status = follower.delivery_status_;
    const StageInput& input = *follower.inputs_[stream_index];
    const IndexRange rows =
        intersect_ranges(shift_range(buffer.lat, -link.match.lat_shift), link.match.rows);
    const Region missing = input.get_missing_cells();
    if (!status || missing.empty() || missing.time.begin + link.time_shift != buffer.time_index ||
        !rows.contains(missing.lat.begin)) {
      continue;
    }
    const auto start_time = member_.get_cpu_time();
    try {
      const Status outcome = deliver_rows(link, buffer, {missing.lat.begin, rows.end});
      status = status ? outcome : status;
    } catch (const std::exception& exception) {
      status = make_error(ErrorCode::internal, "a filter failed: {}", exception.what());
    }
    member_.transfer_cpu_time(member_.get_cpu_time() - start_time, follower.member_);
  }
}

std::optional<SharedPrefix::Link> SharedPrefix::find_link(SharedPrefix& follower) const {
  const Region& needed = follower.dataset_region_;
  const Region overlap = intersect_regions(dataset_region_, needed);
  if (overlap.empty() || overlap.level_index != needed.level_index || overlap.lon != needed.lon ||
      !read_equal_values(scan_, follower.scan_, overlap.time)) {
    return std::nullopt;
  }
  const Region& own_region = inputs_.front()->region;
  const Region& follower_region = follower.inputs_.front()->region;
  const auto get_shift = [&](IndexRange Region::* axis) {
    return (own_region.*axis).begin - (dataset_region_.*axis).begin + (needed.*axis).begin -
           (follower_region.*axis).begin;
  };
  Link link{.follower = &follower,
            .time_shift = get_shift(&Region::time),
            .match = {shift_range(overlap.lat, follower_region.lat.begin - needed.lat.begin),
                      get_shift(&Region::lat), get_shift(&Region::lon)}};
  for (std::size_t next = 1; next < std::min(stages_.size(), follower.stages_.size()); ++next) {
    const auto* plan = dynamic_cast<const MatchablePlan*>(follower.stages_[next - 1].plan.get());
    const std::optional<StreamMatch> match =
        plan == nullptr
            ? std::nullopt
            : plan->match_output(follower.inputs_[next]->region, *stages_[next - 1].plan,
                                 inputs_[next]->region, link.match);
    if (!match || stages_[next].input_columns != follower.stages_[next].input_columns) {
      break;
    }
    link.stream_index = next;
    link.match = *match;
  }
  // The readers already share the chunks of stream 0.
  return link.stream_index > 0 ? std::optional(link) : std::nullopt;
}

void SharedPrefix::add_follower(SharedPrefix& follower) {
  if (const std::optional<Link> link = find_link(follower)) {
    const auto get_rank = [](const Link& entry) {
      return get_priority(entry.follower->dataset_region_);
    };
    links_.insert(std::ranges::upper_bound(links_, get_rank(*link), std::greater(), get_rank),
                  *link);
  }
}

Status SharedPrefix::deliver_rows(const Link& link, const Buffer& buffer, IndexRange lat) {
  StageInput& input = *link.follower->inputs_[link.stream_index];
  std::vector<Column>& columns = link.follower->columns_[link.stream_index];
  const std::int64_t time_index = buffer.time_index - link.time_shift;
  const IndexRange lon = input.region.lon;
  const IndexRange selection = shift_range(lon, link.match.lon_shift - buffer.lon.begin);
  while (!lat.empty()) {
    const IndexRange part{lat.begin,
                          std::min(lat.end, lat.begin + get_max_buffer_rows(input.region))};
    const IndexRange rows = shift_range(part, link.match.lat_shift - buffer.lat.begin);
    const auto copy_columns = [&](Arena arena) {
      columns.clear();
      for (const Column& column : buffer.columns) {
        columns.push_back(copy_window(column, buffer.get_row_stride(), rows, selection, arena));
      }
      return arena.get_used_bytes();
    };
    std::optional<BorrowedMemory> memory;
    if (lon.size() == buffer.lon.size()) {
      columns.assign(buffer.columns.begin(), buffer.columns.end());
      skip_column_cells(columns, rows.begin * buffer.get_row_stride());
    } else if (memory.emplace(member_, copy_columns(Arena())).get_bytes().empty()) {
      return {};
    } else {
      copy_columns(Arena(memory->get_bytes()));
    }
    NEARCUT_RETURN_IF_ERROR(input.process_buffer({time_index, part, lon, columns}));
    link.follower->skip_upstream_rows(link.stream_index, *this);
    lat.begin = part.end;
  }
  return {};
}

void SharedPrefix::skip_upstream_rows(std::size_t stream_index, const SharedPrefix& leader) {
  for (std::size_t index = stream_index; index-- > 0;) {
    StageInput& input = *inputs_[index];
    const Region missing = inputs_[index + 1]->get_missing_cells();
    const std::int64_t lat_index =
        stages_[index].plan->get_input_regions(missing).front().lat.begin;
    const std::int64_t row_count =
        input.get_row_index(missing.time.begin, lat_index) - input.received_row_count;
    if (row_count <= 0) {
      return;
    }
    input.received_row_count += row_count;
    // Placement and the detection of slow nodes need what the filter costs without a leader.
    const StageStatistics& reference = *leader.inputs_[index]->statistics;
    std::uint64_t byte_count = 0;
    for (const StreamVariable& variable : stages_[index].input_schema->variables) {
      byte_count += row_count * input.region.lon.size() * get_element_bytes(variable.column_type);
    }
    member_.add_skipped_bytes(index == 0 ? byte_count : 0);
    input.statistics->input_bytes += byte_count;
    input.statistics->busy_nanoseconds += static_cast<std::uint64_t>(
        static_cast<double>(byte_count) * static_cast<double>(reference.busy_nanoseconds) /
        static_cast<double>(std::max(reference.input_bytes, byte_count)));
  }
}

}  // namespace nearcut
