#pragma once

#include <cstddef>
#include <functional>
#include <string>
#include <string_view>

#include "base/json.h"
#include "base/result.h"

namespace nearcut {

/// Is followed by the id of an etcd member whose keys differ from those of two others.
inline constexpr std::string_view kCorruptMemberPrefix = "corrupt-members/v1/";

/// Confirms the response to one "kv/range" request with a second member, because etcd's database
/// has no checksums, and a member answers a linearizable read from its own copy.
class ReadComparison {
 public:
  using MemberCall =
      std::function<Result<Json>(std::size_t member_index, std::string_view method, const Json&)>;

  /// `request` must outlive the comparison.
  ReadComparison(const Json& request, std::size_t member_count, MemberCall call_member)
      : request_(request), member_count_(member_count), call_member_(std::move(call_member)) {}

  /// Returns a response on which two members agree; `response` is that of `member_index`. Sets
  /// `member_index` to the member at which later reads should start, so that they avoid a failed
  /// one. Returns `response` if no other member answers and none has differed in an earlier call.
  [[nodiscard]] Result<Json> confirm_response(std::size_t& member_index, Json response);

 private:
  Status compare_members(std::size_t first_index, std::size_t second_index, Json& response);
  void report_corrupt_member(std::size_t suspect_index, std::size_t first_index,
                             std::size_t second_index);

  const Json& request_;
  const std::size_t member_count_;
  const MemberCall call_member_;
  bool have_members_differed_ = false;
};

}  // namespace nearcut
