#include "node/node.h"

#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/background_pacer.h"
#include "base/hash.h"
#include "base/log.h"
#include "base/thread.h"
#include "catalog/records/registration.h"
#include "catalog/relay/relay_client.h"
#include "catalog/relay/relay_server.h"
#include "catalog/replication/catalog_files.h"
#include "disk/disk_file.h"
#include "disk/disk_usage.h"
#include "etcd/backoff.h"
#include "node/authenticator.h"
#include "node/catalog_refusal.h"
#include "node/services.h"
#include "node/status_service.h"
#include "node/user_service.h"
#include "service/catalog_memory.h"
#include "service/node_catalog_lease.h"

namespace nearcut {
namespace {

constexpr std::size_t kMinHttpConnectionCount = 64;
constexpr std::chrono::seconds kConnectTimeout{3};
/// A node that 1,000 peers dial at once needs about 5 s for their TLS handshakes.
constexpr std::chrono::seconds kTlsConnectTimeout{10};
constexpr std::chrono::minutes kIdleConnectionTimeout{15};
constexpr std::chrono::seconds kBlockedShutdownTimeout{2};
constexpr std::chrono::milliseconds kMinStartRetryDelay{100};
constexpr std::chrono::milliseconds kMaxStartRetryDelay{500};
constexpr std::string_view kLostCatalogMessage =
    "etcd has lost the catalog that other nodes know; run `nearcut catalog restore`, or, to create "
    "a new cluster, stop those nodes and empty etcd again";

/// Blocks SIGTERM and SIGINT in this thread and in those that it starts.
class ShutdownSignals {
 public:
  ShutdownSignals() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGTERM);
    sigaddset(&signals_, SIGINT);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  bool has_signal() const {
    const timespec no_wait{};
    return sigtimedwait(&signals_, nullptr, &no_wait) > 0;
  }

  void wait_for_signal() const {
    int signal_number = 0;
    sigwait(&signals_, &signal_number);
  }

 private:
  sigset_t signals_;
};

void request_shutdown() { ::kill(::getpid(), SIGTERM); }

/// Repeats `operation` while it returns ErrorCode::unavailable. Returns false after a signal.
Result<bool> wait_for_success(const ShutdownSignals& signals,
                              const std::function<Status()>& operation) {
  std::string logged_message;
  Backoff backoff(kMinStartRetryDelay, kMaxStartRetryDelay);
  for (Status status; !(status = operation()); backoff.increase_delay()) {
    if (status.error().code != ErrorCode::unavailable) {
      return tl::make_unexpected(status.error());
    }
    if (std::exchange(logged_message, status.error().message) != status.error().message) {
      log_warning("waiting for the catalog: {}", logged_message);
    }
    if (signals.has_signal()) {
      return false;
    }
    std::this_thread::sleep_for(backoff.draw_delay());
  }
  return true;
}

std::uint64_t choose_capacity_bytes(const NodeConfig& config, const DiskSet& disks,
                                    const Membership& membership) {
  if (config.disk_capacity_bytes != 0) {
    return config.disk_capacity_bytes;
  }
  // A start with a failed disk must not move groups, because the disk may be exchanged soon.
  const auto previous = disks.has_failed_disk() ? membership.find_member(config.id) : nullptr;
  return std::max(disks.get_usage().capacity_bytes, previous ? previous->capacity_bytes : 0);
}

class Node {
 public:
  Node(const NodeConfig& config, const MemoryLayout& layout, const DiskSet& disks)
      : config_(config),
        layout_(layout),
        disks_(disks),
        record_{.id = config.id,
                .role = config.role,
                .rack = config.rack,
                .disk_id = disks.compute_disk_id(),
                .incarnation = generate_random_hex(8),
                .memory_bytes = config.memory_bytes,
                .worker_threads = config.worker_threads} {}
  ~Node();

  Status serve_until_signal(const ShutdownSignals& signals);
  /// See CatalogConflictReporter.
  bool has_conflicting_identity() const { return has_conflicting_identity_; }

 private:
  Status create_catalog();
  TransportOptions make_transport_options() const;
  Status start_catalog();
  Status open_listeners();
  Status start_services();
  void exit_if_disk_blocks_shutdown(const std::stop_token& stop_token) const;

  const NodeConfig& config_;
  const MemoryLayout layout_;
  const DiskSet& disks_;
  std::atomic<bool> is_stopping_ = false;
  bool has_started_empty_ = false;
  bool may_create_catalog_ = config_.role == NodeRole::storage;
  std::atomic<bool> has_conflicting_identity_ = false;
  std::jthread exit_thread_{std::bind_front(&Node::exit_if_disk_blocks_shutdown, this)};
  NodeRecord record_;
  NodeMemory memory_{layout_};
  std::jthread heap_thread_{trim_heap_periodically, config_.memory_bytes};
  BackgroundPacer background_pacer_{config_.min_repair_bytes_per_second};
  EventLoop loop_{"network"};
  EtcdClient etcd_{make_etcd_options(config_)};
  TlsContext transport_tls_;
  std::unique_ptr<RelayClient> relay_client_;
  std::optional<CatalogCache> catalog_;
  std::optional<Membership> membership_;
  MetricsRegistry metrics_;
  std::unique_ptr<HttpServer> http_server_;
  std::unique_ptr<Transport> transport_;
  std::optional<Rpc> rpc_;
  std::optional<RelayServer> relay_server_;
  std::optional<NodeCatalogLease> catalog_lease_;
  std::optional<TokenAuthenticator> authenticator_;
  std::optional<NodeContext> context_;
  ServiceList services_;
};

Status Node::serve_until_signal(const ShutdownSignals& signals) {
  NEARCUT_RETURN_IF_ERROR(create_catalog());
  const std::function<Status()> start_steps[] = {
      [this] { return start_catalog(); },
      [this] {
        return catalog_->is_synchronized() ? check_live_releases(*catalog_, *membership_)
                                           : Status();
      }};
  for (const auto& step : start_steps) {
    NEARCUT_ASSIGN_OR_RETURN(const bool has_succeeded, wait_for_success(signals, step));
    if (!has_succeeded) {
      return {};
    }
  }
  NEARCUT_RETURN_IF_ERROR(open_listeners());
  record_.capacity_bytes = choose_capacity_bytes(config_, disks_, *membership_);
  if (catalog_->is_synchronized()) {
    NEARCUT_RETURN_IF_ERROR(check_unique_id(*membership_, record_));
  }
  NEARCUT_RETURN_IF_ERROR(start_services());
  std::atomic<bool> is_superseded = false;
  const auto stop_superseded_node = [&is_superseded](const Error& error) {
    log_warning("{}", error.message);
    is_superseded = true;
    request_shutdown();
  };
  const NodeRegistration registration(make_etcd_options(config_), *catalog_, *membership_, record_,
                                      relay_client_.get(), stop_superseded_node);
  const CatalogConflictReporter announcer(*context_, [this] {
    has_conflicting_identity_ = true;
    request_shutdown();
  });
  log_info("node '{}' serves at {}: transport_address={} memory={} worker_threads={}", record_.id,
           record_.http_url, format_address(record_.transport_address),
           format_byte_size(record_.memory_bytes), record_.worker_threads);
  signals.wait_for_signal();
  log_info("node '{}' is stopping", record_.id);
  if (is_superseded) {
    return make_error(ErrorCode::already_exists,
                      "another host has replaced node '{}'; uninstall this one, or change its id",
                      record_.id);
  }
  return {};
}

Status Node::create_catalog() {
  if (config_.is_tls_enabled) {
    NEARCUT_ASSIGN_OR_RETURN(transport_tls_, load_tls_context(config_.tls_files));
  }
  if (is_catalog_follower(config_)) {
    NEARCUT_ASSIGN_OR_RETURN(
        relay_client_, RelayClient::create(loop_, make_transport_options(), config_.catalog_relays,
                                           make_etcd_options(config_)));
    etcd_.set_forwarder(std::bind_front(&RelayClient::forward_call, relay_client_.get()));
  }
  const auto count_etcd_clients = [this] {
    return relay_client_ || config_.catalog_relays.empty() ? std::ssize(*membership_->get_members())
                                                           : std::ssize(config_.catalog_relays);
  };
  // After a restore the node stops, and its supervisor starts it again.
  catalog_.emplace(etcd_, CatalogCacheOptions{.node_id = config_.id,
                                              .disks = &disks_,
                                              .on_restore = request_shutdown,
                                              .upstream = relay_client_.get(),
                                              .count_etcd_clients = count_etcd_clients});
  membership_.emplace(*catalog_);
  if (relay_client_) {
    relay_client_->start(*catalog_, *membership_);
  }
  return {};
}

TransportOptions Node::make_transport_options() const {
  return {.node_id = config_.id,
          .listen_address = config_.transport_address,
          .cluster_secret = config_.cluster_secret,
          .tls = transport_tls_,
          .connect_timeout = transport_tls_ ? kTlsConnectTimeout : kConnectTimeout,
          .idle_timeout = kIdleConnectionTimeout,
          .max_queued_bytes = layout_.max_send_queue_bytes};
}

/// A node with empty disks cannot tell a new cluster from an emptied etcd by itself. So only a
/// storage node creates a catalog, and only if no other node has reported the loss of one.
Status Node::start_catalog() {
  const auto has_snapshot = [](const std::unique_ptr<Disk>& disk) {
    return find_file_version(*disk, disk->get_path() / kCatalogSnapshotFile).has_value();
  };
  has_started_empty_ = std::ranges::none_of(disks_.get_disks(), has_snapshot);
  if (has_started_empty_) {
    NEARCUT_ASSIGN_OR_RETURN(const bool is_lost, is_catalog_lost(etcd_));
    if (is_lost) {
      // The restore deletes that report before it writes the catalog.
      may_create_catalog_ = false;
      return make_error(ErrorCode::unavailable, "{}", kLostCatalogMessage);
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto identity, etcd_.get_key(kCatalogIdentityKey));
    if (!identity && !may_create_catalog_) {
      return make_error(ErrorCode::unavailable,
                        "etcd is empty; start a storage node of a new cluster, or run `nearcut "
                        "catalog restore`");
    }
  }
  return catalog_->start();
}

Status Node::open_listeners() {
  TlsContext http_tls;
  if (config_.is_tls_enabled) {
    const TlsFiles& files = config_.tls_files;
    NEARCUT_ASSIGN_OR_RETURN(http_tls, load_tls_context({.certificate_file = files.certificate_file,
                                                         .key_file = files.key_file}));
  }
  // A link to a peer has 31 KB of TLS state, half the allowance of an HTTP connection.
  const auto count_reserved_connections = [this] {
    // A relay may also have a link to the second transport of each follower.
    const std::size_t links_per_peer = config_.catalog_relays.empty() || relay_client_ ? 1 : 2;
    const std::size_t link_count =
        transport_tls_ ? links_per_peer * membership_->get_members()->size() : 0;
    return std::min(link_count / 2, layout_.max_http_connection_count - kMinHttpConnectionCount);
  };
  NEARCUT_ASSIGN_OR_RETURN(
      http_server_, HttpServer::create({.listen_address = config_.http_address,
                                        .tls = http_tls,
                                        .max_connection_count = layout_.max_http_connection_count,
                                        .count_reserved_connections = count_reserved_connections,
                                        .request_memory = &memory_.request,
                                        .spool = {&memory_.spool, [this] {
                                                    return choose_temporary_directory(disks_);
                                                  }}}));
  NEARCUT_ASSIGN_OR_RETURN(transport_, Transport::create(loop_, make_transport_options()));
  record_.transport_address = transport_->get_listen_address();
  record_.http_url = http_server_->get_url();
  return {};
}

Status Node::start_services() {
  reserve_catalog_memory(*catalog_, layout_.block_cache_bytes);
  rpc_.emplace(loop_, *transport_);
  if (!relay_client_) {
    relay_server_.emplace(*rpc_, etcd_, make_etcd_options(config_), *catalog_, *membership_,
                          record_.incarnation);
  }
  catalog_lease_.emplace(record_, *rpc_, etcd_, *catalog_, *membership_);
  if (has_started_empty_) {
    catalog_lease_->record_empty_start();
  }
  metrics_.add_counter("nearcut_catalog_unconfirmed_requests_total",
                       "Requests refused because the cached catalog may be outdated",
                       [this] { return catalog_lease_->get_failure_count(); });
  metrics_.add_gauge("nearcut_catalog_witness", "1 if writes and leases depend on this node",
                     [this] { return catalog_lease_->is_witness(); });
  authenticator_.emplace(config_, *catalog_, *catalog_lease_);
  context_.emplace(NodeContext{config_, record_, memory_, loop_, *transport_, *rpc_, *http_server_,
                               etcd_, *catalog_, *membership_, *catalog_lease_, metrics_, disks_,
                               background_pacer_, relay_client_.get()});
  services_.push_back(create_status_service(*context_, services_));
  services_.push_back(create_user_service(*context_));
  NEARCUT_RETURN_IF_ERROR(create_services(*context_, services_));
  for (const auto& service : services_) {
    NEARCUT_RETURN_IF_ERROR(service->start());
  }
  transport_->start([this](const NodeId& id) {
    const auto member = membership_->find_member(id);
    return member ? std::optional(member->transport_address) : std::nullopt;
  });
  catalog_lease_->start();
  fetch_peer_state(services_);
  http_server_->start(std::bind_front(&TokenAuthenticator::authenticate_token, &*authenticator_));
  return {};
}

/// Spooled bodies and downloads are written by their own threads, which a failed disk
/// can block. Every stored file survives a crash, so ending the process is safe.
void Node::exit_if_disk_blocks_shutdown(const std::stop_token& stop_token) const {
  set_thread_name("exit-monitor");
  for (bool was_stopping = false; sleep_unless_stopped(stop_token, kBlockedShutdownTimeout);
       was_stopping = is_stopping_) {
    if (was_stopping && disks_.has_failed_disk()) {
      log_warning("node '{}' exits without waiting for a failed disk", config_.id);
      std::_Exit(EXIT_SUCCESS);
    }
  }
}

Node::~Node() {
  if (context_) {
    http_server_->close_connections(config_.shutdown_grace_period);
    rpc_->stop();
    transport_->stop();
  }
  is_stopping_ = true;
  etcd_.stop();
  if (relay_client_) {
    relay_client_->stop();
  }
  if (catalog_) {
    catalog_->stop();
  }
  if (relay_server_) {
    relay_server_->stop();
  }
  for (auto service = services_.rbegin(); service != services_.rend(); ++service) {
    (*service)->stop();
  }
  if (context_) {
    http_server_->stop();
    catalog_lease_->stop();
  }
  loop_.stop();
  while (!services_.empty()) {
    services_.pop_back();
  }
}

}  // namespace

Status run_node(const NodeConfig& config) {
  const ShutdownSignals signals;
  // A closed socket and a file size limit must fail the write, not end the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  raise_open_file_limit();
  const MemoryLayout layout = compute_memory_layout(config.role, config.memory_bytes);
  configure_allocators(layout);
  NEARCUT_ASSIGN_OR_RETURN(
      const DiskSet disks,
      DiskSet::open(config.data_directories, config.id,
                    DiskSet::choose_options(config.memory_bytes, config.data_directories.size())));
  {
    Node node(config, layout, disks);
    NEARCUT_RETURN_IF_ERROR(node.serve_until_signal(signals));
    if (!node.has_conflicting_identity()) {
      return {};
    }
  }
  // The next process waits for the restore, and then adopts that catalog.
  NEARCUT_RETURN_IF_ERROR(delete_catalog_files(disks));
  return make_error(ErrorCode::unavailable, "{}", kLostCatalogMessage);
}

}  // namespace nearcut
