#include "node/services.h"

#include "node/data/data_service.h"
#include "node/query/query_service.h"

namespace nearcut {

Status create_services(NodeContext& context, ServiceList& services) {
  NEARCUT_ASSIGN_OR_RETURN(auto data_service, DataService::create(context));
  DataService& data = *data_service;
  services.push_back(std::move(data_service));
  services.push_back(std::make_unique<QueryService>(context, data));
  return {};
}

}  // namespace nearcut
