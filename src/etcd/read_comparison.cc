#include "etcd/read_comparison.h"

#include <array>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/base64.h"
#include "base/log.h"

namespace nearcut {
namespace {

constexpr std::string_view kRangeMethod = "kv/range";

std::string get_header_field(const Json& response, const char* name) {
  return response.value("header", Json::object()).value(name, "0");
}

std::int64_t get_revision(const Json& response) {
  return std::strtoll(get_header_field(response, "revision").c_str(), nullptr, 10);
}

bool has_same_keys(const Json& response, const Json& other) {
  const auto has_same_field = [&](const char* name) {
    return response.contains(name) == other.contains(name) &&
           (!response.contains(name) || response.at(name) == other.at(name));
  };
  return has_same_field("kvs") && has_same_field("count");
}

/// Returns `request` for the revision at which `response` has answered it.
Json pin_revision(Json request, const Json& response) {
  request.emplace("revision", get_header_field(response, "revision"));
  return request;
}

}  // namespace

Result<Json> ReadComparison::confirm_response(std::size_t& member_index, Json response) {
  const std::size_t first_index = member_index;
  std::optional<std::size_t> differing_index;
  for (std::size_t offset = 1; offset < member_count_; ++offset) {
    const std::size_t index = (first_index + offset) % member_count_;
    const Status status = compare_members(first_index, index, response);
    if (status) {
      if (differing_index) {
        report_corrupt_member(*differing_index, first_index, index);
      }
      member_index = offset == 1 ? first_index : index;
      return response;
    }
    if (status.error().code != ErrorCode::data_loss) {
      continue;
    }
    have_members_differed_ = true;
    if (differing_index) {
      Result<Json> other = call_member_(*differing_index, kRangeMethod, request_);
      if (other && compare_members(*differing_index, index, *other)) {
        report_corrupt_member(first_index, *differing_index, index);
        member_index = *differing_index;
        return other;
      }
    }
    differing_index = index;
  }
  if (have_members_differed_) {
    return make_error(ErrorCode::unavailable,
                      "two etcd members return different keys, and no third one confirms either");
  }
  return response;
}

/// `response` is that of `first_index`, and may be replaced with a later one. Returns
/// ErrorCode::data_loss if the second member answers, but the two do not agree.
Status ReadComparison::compare_members(std::size_t first_index, std::size_t second_index,
                                       Json& response) {
  NEARCUT_ASSIGN_OR_RETURN(Json later, call_member_(second_index, kRangeMethod, request_));
  if (get_revision(later) >= get_revision(response)) {
    if (has_same_keys(response, later)) {
      return {};
    }
    // A write between the two reads explains the difference if the first member has it too.
    const Result<Json> repeated =
        call_member_(first_index, kRangeMethod, pin_revision(request_, later));
    if (repeated && has_same_keys(*repeated, later)) {
      response = std::move(later);
      return {};
    }
  }
  return make_error(ErrorCode::data_loss, "the etcd members {} and {} differ", first_index,
                    second_index);
}

/// Timeouts and concurrent writes can also fail a comparison. A corruption is proven by a revision
/// that is out of order with those of both other members, or by different keys at one revision.
void ReadComparison::report_corrupt_member(std::size_t suspect_index, std::size_t first_index,
                                           std::size_t second_index) {
  const std::array indices{first_index, second_index};
  const std::array earlier{call_member_(first_index, kRangeMethod, request_).map(get_revision),
                           call_member_(second_index, kRangeMethod, request_).map(get_revision)};
  const Result<Json> suspect = call_member_(suspect_index, kRangeMethod, request_);
  const auto contradicts_member = [&](std::size_t index) {
    const auto later = call_member_(indices[index], kRangeMethod, request_).map(get_revision);
    const std::int64_t revision = get_revision(*suspect);
    if (revision < earlier[index].value_or(revision) || revision > later.value_or(revision)) {
      return true;
    }
    const Result<Json> pinned =
        call_member_(indices[index], kRangeMethod, pin_revision(request_, *suspect));
    return pinned && !has_same_keys(*pinned, *suspect);
  };
  if (suspect && contradicts_member(0) && contradicts_member(1)) {
    const std::string member_id = get_header_field(*suspect, "member_id");
    log_error("the database of the etcd member {} is corrupt; see `nearcut cluster status`",
              member_id);
    const std::string key = std::string(kCorruptMemberPrefix) + member_id;
    std::ignore = call_member_(first_index, "kv/put", {{"key", encode_base64(key)}});
  }
}

}  // namespace nearcut
