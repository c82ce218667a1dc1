#include "etcd/etcd_members.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/base64.h"
#include "base/log.h"
#include "base/text.h"
#include "etcd/catalog_label.h"
#include "etcd/member_admission.h"
#include "etcd/read_comparison.h"
#include "net/certificate_expiry.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kProbeTimeout{1000};
constexpr std::chrono::milliseconds kComparisonTimeout{350};
/// etcd refuses a change of its members until they have been connected for 5 s.
constexpr std::chrono::seconds kChangeTimeout{30};
constexpr std::chrono::minutes kDefragmentationTimeout{5};
/// Lists the alarms by default. That passes through the Raft log and, unlike a read, works under
/// every alarm.
constexpr const char* kAlarmMethod = "maintenance/alarm";

std::string get_first_url(const Json& member, const char* key) {
  const auto urls = member.value(key, std::vector<std::string>());
  return urls.empty() ? "" : urls.front();
}

std::vector<EtcdMember> parse_members(const Json& response) {
  std::vector<EtcdMember> members;
  for (const Json& member : response.value("members", Json::array())) {
    members.push_back({member.value("ID", ""), member.value("name", ""),
                       get_first_url(member, "peerURLs"), get_first_url(member, "clientURLs")});
  }
  return members;
}

/// Ignores the error `repetition_code`, which means that an earlier try was applied.
Status change_members(EtcdClient& etcd, std::string_view method, const Json& request,
                      ErrorCode repetition_code) {
  const Result<Json> response = etcd.call_method(method, request, kChangeTimeout);
  if (!response && response.error().code != repetition_code) {
    return tl::make_unexpected(response.error());
  }
  return {};
}

/// `status` is a member's response to "maintenance/status".
Json describe_member_status(const Json& status) {
  const bool has_leader = status.contains("leader");
  Json description = {
      {"state", "ready"},
      {"has_leader", has_leader},
      {"is_leader", has_leader && status.at("leader") == status.at("header").at("member_id")},
      {"term", std::stoull(status.value("raftTerm", "0"))},
      {"database_bytes", std::stoll(status.value("dbSize", "0"))}};
  if (!has_leader) {
    description.update({{"state", "starting"}, {"reason", "it has no leader"}});
  }
  // An alarm has the form "memberID:1 alarm:NOSPACE ".
  constexpr std::string_view kAlarmField = "alarm:";
  for (const std::string& error : status.value("errors", std::vector<std::string>())) {
    if (const std::size_t offset = error.find(kAlarmField); offset != std::string::npos) {
      const std::string alarm(trim_whitespace(error.substr(offset + kAlarmField.size())));
      description["alarms"].push_back(alarm);
      description["state"] = "failed";
      description["reason"] =
          alarm == "NOSPACE"
              ? std::string(kNoSpaceMessage)
              : fmt::format(
                    "etcd refuses requests ({}); stop that member, empty its data directory and "
                    "start it, then run `nearcut catalog clear-alarms`",
                    trim_whitespace(error));
    }
  }
  return description;
}

/// Replaces `members` with the list of the member at `endpoint`, if it answers.
Json describe_member(EtcdClient& etcd, const EtcdOptions& options, const std::string& endpoint,
                     std::vector<EtcdMember>& members) {
  Json description = {{"id", endpoint}, {"role", "metadata"}, {"http_url", endpoint}};
  const auto start_time = std::chrono::steady_clock::now();
  const Result<Json> status =
      etcd.call_member(endpoint, "maintenance/status", Json::object(), kProbeTimeout);
  if (status) {
    description.update(describe_member_status(*status));
    members = etcd.call_member(endpoint, "cluster/member/list", Json::object(), kProbeTimeout)
                  .map(parse_members)
                  .value_or(members);
  } else {
    const std::string& message = status.error().message;
    const std::size_t offset = message.find(kMemberWaitingMessage);
    description["state"] = offset == std::string::npos ? "unreachable" : "starting";
    description["reason"] = offset == std::string::npos ? message : message.substr(offset);
  }
  // A member that did not answer in time would not complete a handshake either.
  if (std::chrono::steady_clock::now() - start_time < kProbeTimeout) {
    if (const auto expiry_time =
            fetch_certificate_expiry(endpoint, options.tls, options.source_host, kProbeTimeout)) {
      description["certificate_expiry_time"] = *expiry_time;
    }
  }
  return description;
}

/// Also compares the last write of all members with a leader, which ordinary reads may never reach.
std::set<std::string> detect_corrupt_members(EtcdClient& etcd, const Json& descriptions) {
  std::vector<std::string> endpoints;
  for (const Json& description : descriptions) {
    if (description.value("has_leader", false)) {
      endpoints.push_back(description.at("http_url"));
    }
  }
  if (endpoints.empty()) {
    return {};
  }
  const auto call_member = [&](std::size_t index, std::string_view method, const Json& request) {
    return etcd.call_member(endpoints[index], method, request, kComparisonTimeout);
  };
  const Json request = {{"key", encode_base64(kCatalogHeadKey)}};
  ReadComparison comparison(request, endpoints.size(), call_member);
  // Each comparison includes the next member.
  for (std::size_t index = 0; index < endpoints.size(); index += 2) {
    if (Result<Json> response = call_member(index, "kv/range", request)) {
      std::size_t member_index = index;
      std::ignore = comparison.confirm_response(member_index, *std::move(response));
    }
  }
  return list_corrupt_member_ids(etcd);
}

}  // namespace

Result<Address> parse_url_address(std::string_view url) {
  return parse_address(url.substr(url.rfind('/') + 1));
}

Result<std::vector<EtcdMember>> list_etcd_members(EtcdClient& etcd) {
  // The list is not linearizable; this call makes the answering member catch up first.
  NEARCUT_RETURN_IF_ERROR(etcd.call_method(kAlarmMethod, Json::object()));
  return etcd.call_method("cluster/member/list", Json::object()).map(parse_members);
}

Result<std::vector<EtcdMember>> list_etcd_members_at(EtcdClient& etcd,
                                                     const std::string& endpoint) {
  NEARCUT_RETURN_IF_ERROR(check_etcd_member(etcd, endpoint));
  return etcd.call_member(endpoint, "cluster/member/list", Json::object(), kProbeTimeout)
      .map(parse_members);
}

Status check_etcd_member(EtcdClient& etcd, const std::string& endpoint) {
  return etcd.call_member(endpoint, kAlarmMethod, Json::object(), kProbeTimeout)
      .map([](const Json&) {});
}

std::set<std::string> list_corrupt_member_ids(EtcdClient& etcd) {
  const RangeResult range =
      etcd.get_prefix(kCorruptMemberPrefix, {.timeout = kProbeTimeout}).value_or(RangeResult{});
  std::set<std::string> ids;
  for (const KeyValue& entry : range.entries) {
    ids.insert(entry.key.substr(kCorruptMemberPrefix.size()));
  }
  return ids;
}

Json describe_etcd_members(EtcdClient& etcd, const EtcdOptions& options) {
  Json descriptions = Json::array();
  std::vector<EtcdMember> members;
  for (const std::string& endpoint : options.endpoints) {
    descriptions.push_back(describe_member(etcd, options, endpoint, members));
  }
  const auto is_configured = [&](const EtcdMember& member) {
    return member.client_url.empty() ||
           std::ranges::count(options.endpoints, member.client_url) > 0;
  };
  // A node learns the new address of a moved member only when it restarts.
  const auto moved_member = std::ranges::find_if_not(members, is_configured);
  const auto is_unlisted = [&](const Json& description) {
    return std::ranges::count(members, description.at("http_url").get<std::string>(),
                              &EtcdMember::client_url) == 0;
  };
  if (moved_member != members.end() &&
      std::count_if(descriptions.begin(), descriptions.end(), is_unlisted) == 1) {
    Json& description = *std::find_if(descriptions.begin(), descriptions.end(), is_unlisted);
    if (description.at("state") == "unreachable") {
      description = describe_member(etcd, options, std::string(moved_member->client_url), members);
    }
  }
  // A registered member counts toward the quorum, also before its first start.
  if (std::none_of(descriptions.begin(), descriptions.end(), is_unlisted)) {
    for (const EtcdMember& member : members) {
      if (member.client_url.empty()) {
        descriptions.push_back(
            {{"id", member.peer_url},
             {"role", "metadata"},
             {"http_url", member.peer_url},
             {"state", "unreachable"},
             {"reason", "it has never started; start it, or run `nearcut catalog remove-member`"}});
      }
    }
  }
  const std::set<std::string> corrupt_ids = detect_corrupt_members(etcd, descriptions);
  std::uint64_t last_term = 0;
  for (Json& description : descriptions) {
    const auto member = std::ranges::find(members, description.at("http_url").get<std::string>(),
                                          &EtcdMember::client_url);
    if (member != members.end()) {
      description["id"] = member->name;
      if (corrupt_ids.contains(member->id) && description.at("state") == "ready") {
        description.update({{"state", "failed"},
                            {"is_corrupt", true},
                            {"reason",
                             "its database differs from those of the other members; restart it "
                             "while they run, which replaces the database"}});
      }
    }
    last_term = std::max(last_term, description.value("term", std::uint64_t{0}));
  }
  for (Json& description : descriptions) {
    // A leader whose disk blocks does not notice that the others have replaced it.
    if (description.at("state") == "ready" && description.at("term") < last_term) {
      description.update({{"state", "starting"},
                          {"is_leader", false},
                          {"reason", "it has missed an election; if that lasts, check its disk"}});
    }
    description.erase("term");
  }
  return descriptions;
}

Status clear_etcd_alarms(EtcdClient& etcd, std::string_view alarm_name) {
  NEARCUT_ASSIGN_OR_RETURN(const Json response, etcd.call_method(kAlarmMethod, Json::object()));
  for (Json alarm : response.value("alarms", Json::array())) {
    if (alarm_name.empty() || alarm.value("alarm", "") == alarm_name) {
      alarm["action"] = "DEACTIVATE";
      NEARCUT_RETURN_IF_ERROR(etcd.call_method(kAlarmMethod, alarm));
    }
  }
  return {};
}

Status reclaim_etcd_space(EtcdClient& etcd) {
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult range, etcd.get_prefix(kCatalogIdentityKey));
  const Result<Json> compaction = etcd.call_method(
      "kv/compaction", {{"revision", std::to_string(range.revision)}, {"physical", true}},
      kChangeTimeout);
  // etcd refuses a revision that it has already compacted.
  if (!compaction && compaction.error().code != ErrorCode::invalid_argument) {
    return tl::make_unexpected(compaction.error());
  }
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<EtcdMember> members, list_etcd_members(etcd));
  for (const EtcdMember& member : members) {
    const std::string& endpoint = member.client_url;
    const Result<Json> response = check_etcd_member(etcd, endpoint).and_then([&] {
      return etcd.call_member(endpoint, "maintenance/defragment", Json::object(),
                              kDefragmentationTimeout);
    });
    if (!response) {
      log_warning("cannot shrink the database at {}: {}", endpoint, response.error().message);
    }
  }
  return clear_etcd_alarms(etcd, "NOSPACE");
}

Status remove_etcd_member(EtcdClient& etcd, const std::string& name_or_peer_url) {
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<EtcdMember> members, list_etcd_members(etcd));
  std::vector<std::string> names;
  for (const EtcdMember& member : members) {
    if (member.name == name_or_peer_url || member.peer_url == name_or_peer_url) {
      return change_members(etcd, "cluster/member/remove", {{"ID", member.id}},
                            ErrorCode::not_found);
    }
    names.push_back(member.name.empty() ? member.peer_url : member.name);
  }
  return make_error(ErrorCode::not_found, "unknown etcd member '{}'; valid choices: {}",
                    name_or_peer_url, join_names(names));
}

Status add_etcd_member(EtcdClient& etcd, const std::string& peer_url) {
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<EtcdMember> members, list_etcd_members(etcd));
  const auto previous = std::ranges::find(members, peer_url, &EtcdMember::peer_url);
  if (previous != members.end()) {
    if (check_etcd_member(etcd, previous->client_url)) {
      return make_error(ErrorCode::already_exists, "the etcd member '{}' at {} is healthy",
                        previous->name, peer_url);
    }
    NEARCUT_RETURN_IF_ERROR(remove_etcd_member(etcd, peer_url));
  }
  return change_members(etcd, "cluster/member/add", {{"peerURLs", Json::array({peer_url})}},
                        ErrorCode::failed_precondition);
}

}  // namespace nearcut
