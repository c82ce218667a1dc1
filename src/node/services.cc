#include "node/services.h"

#include "gateway/filter_service.h"
#include "gateway/job_service.h"
#include "gateway/opendap/opendap_service.h"
#include "gateway/routes.h"
#include "gateway/tiles/tile_service.h"
#include "gateway/web/static_files.h"
#include "gateway/zarr/zarr_service.h"
#include "node/node_data_service.h"
#include "node/outage_check.h"
#include "node/query_service.h"

namespace nearcut {

Status create_services(NodeContext& context, ServiceList& services) {
  NEARCUT_ASSIGN_OR_RETURN(auto data_service, create_data_service(context));
  WritableDataService& data = *data_service;
  services.push_back(std::move(data_service));
  auto filter_service = std::make_unique<FilterService>(context, data);
  auto query_service = std::make_unique<QueryService>(
      context, data, std::bind_front(&FilterService::resolve_filter, filter_service.get()));
  services.push_back(std::move(filter_service));
  Gateway* const gateway = query_service->find_gateway();
  services.push_back(std::move(query_service));
  if (gateway != nullptr) {
    services.push_back(create_opendap_service(*gateway, data));
    services.push_back(create_zarr_service(*gateway, data));
    services.push_back(create_tile_service(*gateway, data));
    services.push_back(create_job_service(*gateway, data));
    add_static_file_routes(context.http_server);
  }
  services.push_back(create_outage_check(context));
  return {};
}

void fetch_peer_state(const ServiceList& services) {
  for (const auto& service : services) {
    auto* const query_service = dynamic_cast<QueryService*>(service.get());
    if (query_service != nullptr && query_service->find_gateway() != nullptr) {
      fetch_cancellations(*query_service->find_gateway());
    }
  }
}

}  // namespace nearcut
