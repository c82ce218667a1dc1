#include "gateway/opendap/opendap_service.h"

#include <algorithm>
#include <thread>

#include "disk/disk_usage.h"
#include "executor/capacity.h"
#include "gateway/dataset_arrays.h"
#include "gateway/opendap/client_session.h"
#include "gateway/opendap/data_response.h"
#include "gateway/opendap/documents.h"
#include "gateway/reserved_version.h"
#include "gateway/routes.h"
#include "gateway/stored_body.h"
#include "output/file_conventions.h"
#include "service/path_parameters.h"

namespace nearcut {
namespace {

constexpr std::string_view kTextContentType = "text/plain; charset=utf-8";

/// A dataset with the variables that a query without a box or filters returns.
struct DatasetView {
  std::shared_ptr<const Dataset> dataset;
  ResultDescription description;
  /// These point into `description`. The request's constraint selects the second.
  std::vector<DapArray> all_arrays;
  std::vector<DapArray> selected_arrays;
};

/// libnetcdf returns zeros and success if a response ends inside its last array, but fails if an
/// array is absent. Every data response therefore ends with this index of the bounds dimension.
ResultCoordinate make_end_marker() {
  const std::string name(kBoundsDimension);
  return {.variable = {.name = name,
                       .type = DataType::int32,
                       .dimensions = {name},
                       .attributes = {{"long_name", "index of the cell bound"}}},
          .values = {0, 1}};
}

std::vector<DapArray> list_served_arrays(const ResultDescription& description) {
  static const ResultCoordinate end_marker = make_end_marker();
  std::vector<DapArray> arrays = list_dap_arrays(description);
  arrays.push_back({&end_marker.variable, &end_marker, {{.count = std::ssize(end_marker.values)}}});
  return arrays;
}

Status send_dap_failure(HttpExchange& exchange, const QueryFailure& failure) {
  set_retry_header(exchange, failure);
  exchange.set_header("Content-Description", "dods_error");
  return exchange.send_response(kTextContentType, format_dap_error(failure.error),
                                get_http_status(failure.error.code));
}

class OpendapService final : public Service {
 public:
  OpendapService(Gateway& gateway, DataService& data) : gateway_(gateway), data_(data) {
    add_route("/opendap/{resource}", /*has_version=*/false);
    add_route("/opendap/versions/{version}/{resource}", /*has_version=*/true);
  }

 private:
  void add_route(std::string_view pattern, bool has_version) {
    gateway_.context.http_server.add_route(
        "GET", pattern, Role::read,
        [this, has_version](HttpExchange& exchange) {
          const auto start_time = std::chrono::steady_clock::now();
          exchange.set_header("XDODS-Server", "dods/3.2");
          exchange.set_header("XDAP", "2.0");
          Status status = serve_request(exchange, has_version);
          if (!status) {
            status = send_dap_failure(exchange, {status.error()});
          }
          // ncdump sends a request per row. At the user's request rate, it leaves the permitted
          // burst to the user's other clients.
          std::this_thread::sleep_until(start_time + get_request_interval(exchange.get_user()));
          return status;
        },
        {.is_throttled = true});
  }

  std::chrono::nanoseconds get_request_interval(const User& user) const {
    return std::chrono::nanoseconds(std::chrono::seconds(user.is_unlimited ? 0 : 1)) /
           user.limits.max_requests_per_second.value_or(
               gateway_.context.config.user_requests_per_second);
  }

  Status serve_request(HttpExchange& exchange, bool has_version) {
    const std::string& resource = exchange.get_path_parameter("resource");
    const std::string name = resource.substr(0, resource.rfind('.'));
    const std::string suffix = resource.substr(name.size());
    if (suffix != ".dds" && suffix != ".das" && suffix != ".dods") {
      return make_error(ErrorCode::invalid_argument,
                        "open '{}' with an OPeNDAP client, or append .dds, .das or .dods",
                        resource);
    }
    std::optional<std::int64_t> version;
    if (has_version) {
      NEARCUT_ASSIGN_OR_RETURN(version, get_path_index(exchange, "version"));
    }
    NEARCUT_ASSIGN_OR_RETURN(
        const DapSession session,
        DapSession::begin_request(exchange, version ? fmt::format("{}/{}", *version, name) : name,
                                  suffix));
    if (!version) {
      version = session.get_pinned_version();
    }
    VersionResolver& resolver = data_.get_version_resolver();
    const Result<VersionRecord> record = resolver.find_queried_version(name, version);
    NEARCUT_RETURN_IF_ERROR(data_.check_dataset_access(name, exchange.get_user()));
    NEARCUT_RETURN_IF_ERROR(record);
    if (suffix != ".dods") {
      return serve_document(*record, suffix, session, exchange);
    }
    if (!version && !resolver.has_append_only_history(*record)) {
      return make_error(ErrorCode::invalid_argument,
                        "dataset '{0}' was corrected or replaced, so its indices depend on the "
                        "version, which this request does not state; send the cookie of the .dds "
                        "response, or use /opendap/versions/{1}/{0} for the latest version",
                        record->name(), record->version());
    }
    DiskReservation disk_reservation;
    NEARCUT_ASSIGN_OR_RETURN(DapResponse response,
                             prepare_data(*record, session, disk_reservation, exchange));
    NEARCUT_RETURN_IF_ERROR(exchange.release_memory());
    return send_data(response, exchange);
  }

  Status serve_document(const VersionRecord& record, const std::string& suffix,
                        const DapSession& session, HttpExchange& exchange) {
    NEARCUT_ASSIGN_OR_RETURN(auto view, open_dataset(record, session, exchange));
    const std::string text = suffix == ".dds"
                                 ? format_dds(view->selected_arrays, record.name())
                                 : format_das(view->all_arrays, view->description.attributes,
                                              !is_libnetcdf_request(exchange));
    session.set_cookie(*view->dataset, exchange);
    view.reset();
    exchange.set_header("Content-Description", "dods_" + suffix.substr(1));
    return exchange.send_response(kTextContentType, text);
  }

  /// Makes `disk_reservation` cover the response. It holds no dataset while it waits for that.
  Result<DapResponse> prepare_data(const VersionRecord& record, const DapSession& session,
                                   DiskReservation& disk_reservation, HttpExchange& exchange) {
    while (true) {
      NEARCUT_ASSIGN_OR_RETURN(auto view, open_dataset(record, session, exchange));
      std::vector<DapArray>& arrays = view->selected_arrays;
      if (arrays.back().variable != view->all_arrays.back().variable) {
        arrays.push_back(view->all_arrays.back());
      }
      NEARCUT_ASSIGN_OR_RETURN(const std::uint64_t body_bytes,
                               compute_dap_body_bytes(*view->dataset, arrays, exchange));
      if (disk_reservation.total.get_bytes() == 0) {
        disk_reservation = disk_budget_.try_reserve_bytes(body_bytes, exchange.get_user())
                               .value_or(DiskReservation{});
      }
      if (disk_reservation.total.get_bytes() > 0) {
        NEARCUT_ASSIGN_OR_RETURN(const auto directory,
                                 choose_temporary_directory(gateway_.context.disks));
        return prepare_dap_response(*view->dataset, arrays, directory, exchange);
      }
      view.reset();
      NEARCUT_ASSIGN_OR_RETURN(disk_reservation, disk_budget_.wait_for_bytes(body_bytes, exchange));
    }
  }

  Status send_data(DapResponse& response, HttpExchange& exchange) {
    if (const auto outcome = run_dap_reads(gateway_, response, exchange); !outcome) {
      return send_dap_failure(exchange, outcome.error());
    }
    NEARCUT_ASSIGN_OR_RETURN(const auto directory,
                             choose_temporary_directory(gateway_.context.disks));
    exchange.set_stall_timeout(gateway_.context.config.client_stall_timeout);
    exchange.set_header("Content-Description", "dods_data");
    return send_stored_body(exchange,
                            {kBinaryContentType, response.body_bytes,
                             std::bind_front(send_dap_body, std::cref(response))},
                            gateway_.client_links.get_link_state(exchange.get_user().name),
                            directory, disk_budget_);
  }

  /// The exchange's reservation covers the view, and a document made from it.
  Result<std::unique_ptr<DatasetView>> open_dataset(const VersionRecord& record,
                                                    const DapSession& session,
                                                    HttpExchange& exchange) {
    auto view = std::make_unique<DatasetView>();
    const auto estimate_bytes = [](const Dataset& dataset) {
      return estimate_document_memory_bytes(dataset, /*has_coordinates=*/false);
    };
    NEARCUT_ASSIGN_OR_RETURN(
        view->dataset,
        load_reserved_version(data_.get_version_resolver(), record, exchange, estimate_bytes));
    NEARCUT_RETURN_IF_ERROR(session.check_dataset(*view->dataset));
    NEARCUT_ASSIGN_OR_RETURN(view->description, describe_whole_dataset(view->dataset));
    for (ResultVariable& variable : view->description.variables) {
      if (const DataType type = get_served_type(variable); type != variable.type) {
        variable.type = type;
        variable.fill_value.reset();
      }
    }
    ResultVariable mapping = extract_grid_mapping(view->description);
    view->description.coordinates.push_back({.variable = std::move(mapping), .values = {0}});
    view->all_arrays = list_served_arrays(view->description);
    NEARCUT_ASSIGN_OR_RETURN(
        view->selected_arrays,
        apply_constraint(view->all_arrays, decode_url_component(exchange.get_query_string())));
    return view;
  }

  Gateway& gateway_;
  DataService& data_;
  ResponseFileBudget disk_budget_{"OPeNDAP response files"};
};

}  // namespace

std::unique_ptr<Service> create_opendap_service(Gateway& gateway, DataService& data) {
  return std::make_unique<OpendapService>(gateway, data);
}

}  // namespace nearcut
