#include "etcd/member_guard.h"

#include <openssl/sha.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/file.h"
#include "base/hash.h"
#include "base/log.h"
#include "etcd/etcd_members.h"
#include "etcd/etcd_version.h"
#include "etcd/member_admission.h"
#include "net/http_server.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;
using std::chrono::milliseconds;

constexpr milliseconds kProbeTimeout{1000};
/// etcd reads its whole database to answer the only request that gives a revision without a quorum.
constexpr milliseconds kRevisionTimeout{10'000};
constexpr milliseconds kMinPollInterval{20};
constexpr milliseconds kMaxPollInterval{500};
constexpr std::size_t kMaxConnectionCount = 4096;
constexpr std::size_t kClusterTokenBytes = 16;
/// Holds the log position at the last start beside a quorum.
constexpr const char* kLastStartFile = "last-start";
constexpr const char* kEffectiveConfigFile = "effective-etcd.yml";

struct MemberConfig {
  Json document;
  EtcdMember self;
  std::vector<EtcdMember> peers;
  fs::path data_directory;
  Address client_address;
  EtcdOptions etcd_options;
};

Result<MemberConfig> load_member_config(const fs::path& path) try {
  MemberConfig config;
  NEARCUT_ASSIGN_OR_RETURN(const std::string text, read_file(path));
  NEARCUT_ASSIGN_OR_RETURN(config.document, parse_json(text, path.string()));
  for (const Json& entry : config.document.at(kEtcdMembersKey)) {
    const std::string name = entry.at("name");
    EtcdMember& member =
        config.document.at("name") == name ? config.self : config.peers.emplace_back();
    member = {.name = name, .peer_url = entry.at("peer_url"), .client_url = entry.at("client_url")};
    config.etcd_options.endpoints.push_back(member.client_url);
  }
  config.data_directory = config.document.at("data-dir").get<std::string>();
  const Json& security = config.document.at("client-transport-security");
  config.etcd_options.tls = {security.at("trusted-ca-file"), security.at("cert-file"),
                             security.at("key-file")};
  NEARCUT_ASSIGN_OR_RETURN(config.client_address, parse_url_address(config.self.client_url));
  // etcd checks a peer's certificate against the source address of its connection.
  NEARCUT_ASSIGN_OR_RETURN(const Address peer_address, parse_url_address(config.self.peer_url));
  config.etcd_options.source_host = peer_address.host;
  return config;
} catch (const Json::exception& error) {
  return make_error(
      ErrorCode::invalid_argument,
      "'{}' is not an etcd configuration of this release's `nearcut cluster init`: {}",
      path.string(), error.what());
}

/// Returns the settings with which an empty member named `self` joins `members`.
Json make_join_settings(const EtcdMember& self, const std::vector<EtcdMember>& members) {
  std::string list;
  for (const EtcdMember& member : members) {
    const std::string& name = member.peer_url == self.peer_url ? self.name : member.name;
    list += fmt::format("{}{}={}", list.empty() ? "" : ",", name.empty() ? member.id : name,
                        member.peer_url);
  }
  return {{"initial-cluster", list}, {"initial-cluster-state", "existing"}};
}

/// An old or empty disk may lack a vote, which the member must not cast again. Elections take more
/// than a millisecond, so the time in milliseconds exceeds every earlier term.
std::uint64_t make_new_term() {
  return std::chrono::system_clock::now().time_since_epoch() / milliseconds(1);
}

/// `response` is that of a member's peer port to "/members".
std::uint64_t parse_cluster_id(const HttpResponse& response) {
  const auto header = response.headers.find("x-etcd-cluster-id");
  return header == response.headers.end() ? 0 : std::stoull(header->second, nullptr, 16);
}

/// Returns the id that etcd gives `member` in a cluster that is founded with `token`.
std::uint64_t compute_member_id(const EtcdMember& member, const std::string& token) {
  const std::string text = member.peer_url + token;
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  ::SHA1(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  std::uint64_t id = 0;
  for (const unsigned char byte : std::span(digest).first<sizeof(id)>()) {
    id = id << 8 | byte;
  }
  return id;
}

class MemberGuard {
 public:
  explicit MemberGuard(const MemberConfig& config)
      : config_(config), log_(read_etcd_log(config.data_directory)) {}

  /// Returns the settings that override those of the configuration file.
  Result<Json> wait_for_admission() {
    NEARCUT_ASSIGN_OR_RETURN(const std::unique_ptr<HttpServer> server, start_server());
    std::string logged_reason;
    for (milliseconds interval = kMinPollInterval;;
         interval = std::min(interval * 5 / 4, kMaxPollInterval)) {
      Result<Json> settings = request_admission();
      if (settings || settings.error().code != ErrorCode::unavailable) {
        server->stop();
        return settings;
      }
      const std::string& reason = settings.error().message;
      if (interval == kMaxPollInterval && std::exchange(logged_reason, reason) != reason) {
        log_warning("{}: {}", kMemberWaitingMessage, reason);
      }
      set_waiting_reason(reason);
      std::this_thread::sleep_for(interval);
    }
  }

 private:
  Result<std::unique_ptr<HttpServer>> start_server() {
    NEARCUT_ASSIGN_OR_RETURN(const TlsContext tls, load_tls_context(config_.etcd_options.tls));
    NEARCUT_ASSIGN_OR_RETURN(
        auto server, HttpServer::create({config_.client_address, tls, kMaxConnectionCount}));
    // The handshake has checked that the caller has a certificate of the cluster.
    const auto add_method = [&](std::string_view method, HttpHandler handler) {
      server->add_route("POST", fmt::format("/v3/{}", method), kPublicRoute, std::move(handler));
    };
    add_method(kGetLogPositionMethod, std::bind_front(&MemberGuard::send_position, this));
    add_method(kReportWriteMethod, std::bind_front(&MemberGuard::record_report, this));
    add_method(kAdmitMemberMethod, [this](HttpExchange& exchange) {
      return exchange.send_json(Json::object()).map([this] { is_admitted_by_operator_ = true; });
    });
    add_method("{method...}", [this](HttpExchange&) -> Status {
      const std::lock_guard lock(mutex_);
      return make_error(ErrorCode::unavailable, "{}: {}", kMemberWaitingMessage, waiting_reason_);
    });
    server->start([](std::string_view) { return User(); });
    return server;
  }

  Status send_position(HttpExchange& exchange) {
    if (is_starting_) {
      return make_error(ErrorCode::unavailable, "the member may be about to start");
    }
    const MemberObservation self = observe_self();
    return exchange.send_json({{"term", self.position.term},
                               {"index", self.position.index},
                               {"cluster_id", self.cluster_id},
                               {"cluster_token", self.cluster_token}});
  }

  Status record_report(HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(const Json body, exchange.read_json());
    const WriteReport report{body.at("write_id"), body.at("revision"),
                             body.at("storage_node_count")};
    {
      const std::lock_guard lock(mutex_);
      reports_[body.at("node_id")] = report;
    }
    return exchange.send_json(Json::object());
  }

  void set_waiting_reason(std::string reason) {
    const std::lock_guard lock(mutex_);
    waiting_reason_ = std::move(reason);
  }

  MemberObservation observe_self() {
    const std::lock_guard lock(mutex_);
    return {.name = config_.self.name,
            .state = MemberState::waiting,
            .position = log_.position,
            .cluster_id = log_.position.index > 0 ? log_.cluster_id : 0,
            .cluster_token = cluster_token_};
  }

  /// Unlike its client port, etcd's peer port answers before the member has found a leader.
  Result<HttpResponse> request_members(const EtcdMember& peer) const {
    return http_client_.send_request(
        {.url = peer.peer_url + "/members", .stall_timeout = kProbeTimeout});
  }

  /// Hashes the keys of a running member up to `revision`, or all of them if that is 0.
  Result<Json> request_hash(const EtcdMember& peer, std::int64_t revision) const {
    const std::string body = format_json({{"revision", revision}});
    return http_client_
        .send_request({.url = peer.peer_url + "/members/hashkv",
                       .body = as_byte_span(body),
                       .stall_timeout = kRevisionTimeout})
        .and_then(parse_json_response);
  }

  MemberObservation observe_peer(const EtcdMember& peer, bool should_read_revision) {
    MemberObservation observation{.name = peer.name};
    const Result<HttpResponse> response = request_members(peer);
    if (const Result<Json> members = response.and_then(parse_json_response)) {
      observation.state = MemberState::running;
      observation.cluster_id = parse_cluster_id(*response);
      for (const Json& member : *members) {
        if (member.value("name", "") == config_.self.name) {
          observation.awaits_first_start = !member.contains("clientURLs");
          observation.observer_id = member.at("id");
        }
      }
      if (should_read_revision) {
        observation.revision = request_hash(peer, /*revision=*/0)
                                   .value_or(Json::object())
                                   .value(Json::json_pointer("/header/revision"), std::int64_t{0});
      }
    } else if (const Result<Json> position = etcd_.call_member(
                   peer.client_url, kGetLogPositionMethod, Json::object(), kProbeTimeout)) {
      observation.state = MemberState::waiting;
      observation.position = {position->at("term"), position->at("index")};
      observation.cluster_id = position->value("cluster_id", std::uint64_t{0});
      observation.cluster_token = position->value("cluster_token", "");
    }
    return observation;
  }

  std::vector<MemberObservation> observe_peers(bool should_read_revisions) {
    std::vector<std::future<MemberObservation>> futures;
    for (const EtcdMember& peer : config_.peers) {
      futures.push_back(std::async(std::launch::async, &MemberGuard::observe_peer, this, peer,
                                   should_read_revisions));
    }
    std::vector<MemberObservation> observations;
    for (auto& future : futures) {
      observations.push_back(future.get());
    }
    return observations;
  }

  /// Returns the members if a majority of them has applied every committed write.
  std::optional<std::vector<EtcdMember>> find_quorum(const std::vector<MemberObservation>& peers) {
    std::size_t current_count = 0;
    std::vector<EtcdMember> members;
    for (std::size_t index = 0; index < peers.size(); ++index) {
      if (peers[index].state != MemberState::running) {
        continue;
      }
      if (auto listed_members = list_etcd_members_at(etcd_, config_.peers[index].client_url)) {
        members = *std::move(listed_members);
        ++current_count;
      }
    }
    // A member may have moved or joined since the configuration was read.
    for (const EtcdMember& member : members) {
      if (!member.client_url.empty() &&
          std::ranges::count(config_.etcd_options.endpoints, member.client_url) == 0 &&
          check_etcd_member(etcd_, member.client_url)) {
        ++current_count;
      }
    }
    return current_count > members.size() / 2 ? std::optional(members) : std::nullopt;
  }

  bool confirm_with_nodes(const MemberObservation& self) {
    std::unique_lock lock(mutex_);
    const std::optional<WriteReport> last_write = find_last_write(reports_);
    lock.unlock();
    const auto is_admitted = [&] {
      return is_admitted_by_nodes(self, log_, observe_peers(/*should_read_revisions=*/true),
                                  *last_write);
    };
    // A peer may have started because it saw this member waiting. The second check sees that peer.
    is_starting_ = last_write && is_admitted();
    is_starting_ = is_starting_ && is_admitted();
    return is_starting_;
  }

  /// Returns ErrorCode::unavailable while the member must wait.
  Result<Json> request_admission() {
    const MemberObservation self = observe_self();
    const std::vector<MemberObservation> peers = observe_peers(/*should_read_revisions=*/false);
    for (const MemberObservation& peer : peers) {
      if (!peer.cluster_token.empty()) {
        peer_tokens_[compute_member_id(config_.self, peer.cluster_token)] = peer.cluster_token;
      }
    }
    if (is_first_start(self, peers)) {
      return start_empty(self, peers);
    }
    if (is_admitted_by_peers(self, peers)) {
      return start_in_new_term();
    }
    if (const auto members = find_quorum(peers)) {
      return join_quorum(*members);
    }
    if (!is_admitted_by_operator_ && !confirm_with_nodes(self)) {
      return make_error(
          ErrorCode::unavailable,
          "its disk may lack writes, and neither the other members nor the storage nodes "
          "rule that out; start them, or if they are lost, run `nearcut catalog admit-member {}`",
          config_.self.client_url);
    }
    return self.position.index > 0 ? start_in_new_term() : start_empty(self, peers);
  }

  /// Each founding has another token, and so other ids. Otherwise a disk of a lost cluster could
  /// overwrite the cluster that has replaced it.
  Result<Json> start_empty(const MemberObservation& self,
                           const std::vector<MemberObservation>& peers) {
    // The peers read the token during the interval between two polls.
    if (std::exchange(is_founder_, is_founder(self, peers)) && is_founder_) {
      return bootstrap_cluster(cluster_token_);
    }
    Result<Json> settings =
        make_error(ErrorCode::unavailable, "it is founding a cluster with the other empty members");
    for (std::size_t index = 0; index < peers.size() && !settings; ++index) {
      // A member that has waited since before the founding has cast no vote. Any other may have.
      if (const auto token = peer_tokens_.find(peers[index].observer_id);
          token != peer_tokens_.end()) {
        settings = bootstrap_cluster(token->second);
      } else if (peers[index].state == MemberState::running) {
        settings = start_empty_in_new_term(config_.peers[index]);
      }
    }
    return settings;
  }

  Result<Json> bootstrap_cluster(const std::string& token) {
    NEARCUT_RETURN_IF_ERROR(rename_member_directory());
    return Json{{"initial-cluster-state", "new"}, {"initial-cluster-token", token}};
  }

  Result<Json> start_in_new_term() const {
    NEARCUT_RETURN_IF_ERROR(raise_etcd_term(config_.data_directory, make_new_term()));
    return Json::object();
  }

  /// Without a quorum the members cannot change, so this one keeps the id that `peer` lists.
  Result<Json> start_empty_in_new_term(const EtcdMember& peer) {
    const Result<HttpResponse> response = request_members(peer);
    for (const Json& member : response.and_then(parse_json_response).value_or(Json::array())) {
      if (member.at("peerURLs").at(0) == config_.self.peer_url) {
        NEARCUT_RETURN_IF_ERROR(rename_member_directory());
        NEARCUT_RETURN_IF_ERROR(create_etcd_log(config_.data_directory, parse_cluster_id(*response),
                                                member.at("id"), make_new_term()));
        return Json::object();
      }
    }
    return make_error(ErrorCode::unavailable, "the member '{}' does not list it", peer.name);
  }

  /// Returns true only if the databases of two running peers certainly differ.
  bool have_peers_diverged() {
    std::int64_t revision = std::numeric_limits<std::int64_t>::max();
    for (const MemberObservation& peer : observe_peers(/*should_read_revisions=*/true)) {
      revision = peer.revision > 0 ? std::min(revision, peer.revision) : revision;
    }
    std::map<std::int64_t, std::uint32_t> hashes_by_compaction;
    return std::ranges::any_of(config_.peers, [&](const EtcdMember& peer) {
      const Result<Json> response = request_hash(peer, revision);
      if (!response) {
        return false;
      }
      const std::uint32_t hash = response->value("hash", 0U);
      const auto compaction = response->value("compact_revision", std::int64_t{0});
      return hashes_by_compaction.try_emplace(compaction, hash).first->second != hash;
    });
  }

  /// Before its first snapshot, etcd knows no peers with which to compare its database. Its log,
  /// which has checksums, is then complete, so etcd rebuilds an absent database from it.
  void discard_uncompared_database() const {
    const fs::path directory = config_.data_directory / "member" / "snap";
    std::error_code error;
    if (std::ranges::all_of(fs::directory_iterator(directory, error),
                            [](const auto& entry) { return entry.path().filename() == "db"; })) {
      fs::remove(directory / "db", error);
    }
  }

  Result<Json> join_quorum(const std::vector<EtcdMember>& members) {
    const auto listed = std::ranges::find(members, config_.self.peer_url, &EtcdMember::peer_url);
    if (log_.position.index > 0) {
      if (listed == members.end()) {
        return make_error(ErrorCode::failed_precondition,
                          "the etcd member '{}' was removed; empty '{}' to let it join again",
                          config_.self.name, config_.data_directory.string());
      }
      // A member that starts beside a quorum appends to its log, unless etcd exits because its
      // files are damaged or lack entries that it has acknowledged to the leader.
      const fs::path path = config_.data_directory / kLastStartFile;
      const std::string text = fmt::format("version=1 member_id={} term={} index={}\n",
                                           log_.member_id, log_.position.term, log_.position.index);
      if (listed->id == std::to_string(log_.member_id) && read_file(path).value_or("") != text &&
          !list_corrupt_member_ids(etcd_).contains(listed->id)) {
        discard_uncompared_database();
        // etcd's database has no checksums. With this setting, etcd exits if its keys differ from
        // those of any peer, so a corrupt peer must not get an intact member replaced.
        const Json settings = {{"experimental-initial-corrupt-check", !have_peers_diverged()}};
        NEARCUT_RETURN_IF_ERROR(write_file_atomically(path, text));
        return settings;
      }
    }
    // etcd cannot start beside a member of its name, but its registration would raise the quorum.
    if (const auto duplicate = std::ranges::find(members, config_.self.name, &EtcdMember::name);
        duplicate != members.end() && duplicate != listed) {
      return make_error(ErrorCode::unavailable,
                        "the member '{0}' is at {1}; uninstall this one, or, to move the member "
                        "here, run `nearcut catalog remove-member {0}`",
                        duplicate->name, duplicate->peer_url);
    }
    NEARCUT_RETURN_IF_ERROR(rename_member_directory());
    if (listed != members.end() && listed->name.empty()) {
      return make_join_settings(config_.self, members);
    }
    const std::string reason =
        "it is joining as a new member, because its disk is empty, old or damaged";
    log_warning("{}: {}", kMemberWaitingMessage, reason);
    set_waiting_reason(reason);
    NEARCUT_RETURN_IF_ERROR(add_etcd_member(etcd_, config_.self.peer_url));
    // The next round makes all peers apply the change before etcd asks one of them for its id.
    return make_error(ErrorCode::unavailable, "{}", reason);
  }

  /// Empties the member, and keeps its last files for diagnosis.
  Status rename_member_directory() {
    const fs::path directory = config_.data_directory / "member";
    if (!fs::exists(directory)) {
      return {};
    }
    const fs::path destination =
        config_.data_directory /
        (log_.position.index > 0 ? "member.replaced" : "member.incomplete");
    log_warning("renaming '{}' to '{}'", directory.string(), destination.string());
    fs::remove_all(destination);
    fs::rename(directory, destination);
    const std::lock_guard lock(mutex_);
    log_ = {};
    return sync_directory(config_.data_directory);
  }

  const MemberConfig& config_;
  EtcdClient etcd_{config_.etcd_options};
  const HttpClient http_client_{config_.etcd_options.tls, config_.etcd_options.source_host};
  const std::string cluster_token_ = generate_random_hex(kClusterTokenBytes);
  /// The tokens of waiting peers, by the id that each would give this member.
  std::map<std::uint64_t, std::string> peer_tokens_;
  bool is_founder_ = false;
  std::atomic<bool> is_starting_ = false;
  std::atomic<bool> is_admitted_by_operator_ = false;

  std::mutex mutex_;
  /// Only the thread of wait_for_admission() changes it.
  EtcdLog log_;
  std::map<std::string, WriteReport> reports_;
  std::string waiting_reason_ = "it is contacting the other members";
};

}  // namespace

Status run_etcd_member(const fs::path& config_path, const std::string& etcd_program) {
  std::signal(SIGPIPE, SIG_IGN);
  NEARCUT_ASSIGN_OR_RETURN(MemberConfig config, load_member_config(config_path));
  NEARCUT_RETURN_IF_ERROR(check_etcd_version(etcd_program));
  NEARCUT_RETURN_IF_ERROR(create_private_directories(config.data_directory));
  if (!config.document.value("force-new-cluster", false)) {
    NEARCUT_ASSIGN_OR_RETURN(const Json settings, MemberGuard(config).wait_for_admission());
    config.document.update(settings);
  }
  const fs::path path = config.data_directory / kEffectiveConfigFile;
  NEARCUT_RETURN_IF_ERROR(write_file_atomically(path, format_json(config.document, /*indent=*/2)));
  ::execlp(etcd_program.c_str(), etcd_program.c_str(), "--config-file", path.c_str(), nullptr);
  const Status status = make_errno_error("start the program", etcd_program);
  fs::remove(config.data_directory / kLastStartFile);
  return status;
}

}  // namespace nearcut
