#include "cluster_simulation/workload.h"

#include <thread>

#include "cluster_simulation/os/random.h"
#include "cluster_simulation/report.h"

namespace nearcut::cluster_simulation {
namespace {

constexpr int kClientHost = 2;
/// Several times the duration of all faults of a seed.
constexpr auto kOperationTimeout = 300s;
constexpr auto kMaxStepInterval = 5s;
constexpr int kMaxAttemptCount = 5;

/// Runs `function`, which returns a Result, and checks that it ends without an internal error.
auto run_operation(const std::string& name, const auto& function) {
  const Time start_time = get_time();
  const TimerId timer = start_timer(start_time + kOperationTimeout, [&] {
    report_violation("hang", fmt::format("'{}' began at {} ms and has not ended after {} s", name,
                                         start_time / 1ms, kOperationTimeout.count()));
  });
  auto result = function();
  cancel_timer(timer);
  const Error error = result ? Error{} : result.error();
  count_event(fmt::format("{}: {}", name, result ? "ok" : get_error_code_name(error.code)),
              fmt::format("began at {} ms. {}", start_time / 1ms, error.message));
  if (!result && (error.code == ErrorCode::internal || error.code == ErrorCode::invalid_argument)) {
    report_violation("unexpected error", fmt::format("'{}' failed: {}", name, error.message));
  }
  return result;
}

}  // namespace

void require_success(std::string_view kind, const std::string& name,
                     const std::function<Status()>& function) {
  Status status;
  for (int count = 1; !(status = run_operation(name, function)); ++count) {
    if (count == kMaxAttemptCount) {
      report_violation(kind, status.error().message);
    }
    sleep_for(1s);
  }
}

void Workload::start_clients() {
  for (DatasetModel& dataset : datasets_) {
    start_writer(dataset, list_dataset_writes());
  }
  start_writer(user_, list_user_writes());
  for (const char* name : {"reader-0", "reader-1"}) {
    start_client(name, std::bind_front(&Workload::run_queries, this));
  }
  start_client("reader-2", [this](const Connection&) {
    if (const auto connection =
            run_operation("authenticate", [&] { return authenticate_user(cluster_, user_); })) {
      run_queries(*connection);
    }
  });
}

void Workload::stop_clients() {
  is_stopping_ = true;
  wake_threads(&is_stopping_);
  for (Thread* thread : std::exchange(client_threads_, {})) {
    join_thread(*thread);
  }
}

void Workload::require_readable_datasets(std::string_view kind,
                                         const std::optional<std::set<std::string>>& names) {
  const Connection connection = cluster_.connect_client();
  for (DatasetModel& dataset : datasets_) {
    if ((dataset.latest.get_acknowledged_index() == 0 && dataset.versions.empty()) ||
        (names && !names->contains(dataset.name))) {
      continue;
    }
    require_success(kind, "required query", [&]() -> Status {
      const auto contents = read_dataset(connection, dataset);
      if (contents || contents.error().code == ErrorCode::not_found) {
        return {};
      }
      return tl::make_unexpected(contents.error());
    });
  }
}

void Workload::require_successful_ingest() {
  const Connection connection = cluster_.connect_client();
  DatasetModel dataset{"last"};
  require_success("no recovery", "required ingest",
                  [&] { return replace_dataset(connection, dataset, ++last_write_id_); });
}

void Workload::start_client(const std::string& name,
                            std::function<void(const Connection&)> run_step) {
  client_threads_.push_back(&start_thread(create_process(name, kClientHost), [=, this] {
    do {
      // Like each run of the CLI, each step starts at a random gateway.
      run_step(cluster_.connect_client());
    } while (!is_stopping_ &&
             !wait_for_key(&is_stopping_, get_time() + draw_duration(0s, kMaxStepInterval)));
  }));
}

template <typename Resource>
void Workload::start_writer(Resource& resource,
                            std::span<const WriteOperation<Resource>> operations) {
  start_client(resource.name, [this, &resource, operations](const Connection& connection) {
    const WriteOperation<Resource>& operation = draw_weighted_element(operations);
    const auto checked_write = fault_check_.begin_operation(/*is_write=*/true);
    const Status status = run_operation(
        operation.name, [&] { return operation.run(connection, resource, ++last_write_id_); });
    fault_check_.end_operation(checked_write, operation.name, status);
  });
}

void Workload::run_queries(const Connection& connection) {
  // A burst fills the admission queues.
  std::vector<std::jthread> threads(draw_one_in(16) ? 6 : 1);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      DatasetModel& dataset = draw_element(datasets_);
      const auto checked_query = fault_check_.begin_operation(/*is_write=*/false);
      const auto contents = run_operation("query", [&] {
        return read_dataset(connection, dataset, /*should_interrupt=*/draw_one_in(4));
      });
      fault_check_.end_operation(checked_query, "query", contents.map([](const auto&) {}));
    });
  }
}

}  // namespace nearcut::cluster_simulation
