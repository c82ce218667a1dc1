#include "catalog/etcd_members.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/base64.h"
#include "base/text.h"
#include "catalog/catalog_cache.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kProbeTimeout{1000};
/// etcd refuses a change of its members until they have been connected for 5 s.
constexpr std::chrono::seconds kChangeTimeout{30};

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

/// Ignores the error `repetition_code`, which means that an earlier attempt was applied.
Status change_members(EtcdClient& etcd, std::string_view method, const Json& request,
                      ErrorCode repetition_code) {
  const Result<Json> response = etcd.call_method(method, request, kChangeTimeout);
  if (!response && response.error().code != repetition_code) {
    return tl::make_unexpected(response.error());
  }
  return {};
}

}  // namespace

Result<std::vector<EtcdMember>> list_etcd_members(EtcdClient& etcd) {
  // The list is not linearizable; this read makes the answering member catch up first.
  NEARCUT_RETURN_IF_ERROR(etcd.get_key(kCatalogIdentityKey));
  return etcd.call_method("cluster/member/list", Json::object()).map(parse_members);
}

Status check_etcd_member(EtcdClient& etcd, const std::string& endpoint) {
  return etcd
      .call_member(endpoint, "kv/range", {{"key", encode_base64(kCatalogIdentityKey)}},
                   kProbeTimeout)
      .map([](const Json&) {});
}

Json describe_etcd_members(EtcdClient& etcd, const std::vector<std::string>& endpoints) {
  Json descriptions = Json::array();
  std::vector<EtcdMember> members;
  for (const std::string& endpoint : endpoints) {
    Json description = {{"id", endpoint}, {"role", "metadata"}, {"http_url", endpoint}};
    const Result<Json> status =
        etcd.call_member(endpoint, "maintenance/status", Json::object(), kProbeTimeout);
    description["state"] = status ? "ready" : "unreachable";
    if (status) {
      description["is_leader"] =
          status->value("leader", "") == status->at("header").at("member_id").get<std::string>();
      description["database_bytes"] = std::stoll(status->value("dbSize", "0"));
      members = etcd.call_member(endpoint, "cluster/member/list", Json::object(), kProbeTimeout)
                    .map(parse_members)
                    .value_or(members);
    } else {
      description["reason"] = status.error().message;
    }
    descriptions.push_back(std::move(description));
  }
  for (std::size_t index = 0; index < endpoints.size(); ++index) {
    const auto member = std::ranges::find(members, endpoints[index], &EtcdMember::client_url);
    if (member != members.end()) {
      descriptions[index]["id"] = member->name;
    }
  }
  return descriptions;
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
