#include "node/services.h"

#include "node/data/data_service.h"

namespace nearcut {

Status create_services(NodeContext& context, ServiceList& services) {
  NEARCUT_ASSIGN_OR_RETURN(auto data_service, DataService::create(context));
  services.push_back(std::move(data_service));
  return {};
}

}  // namespace nearcut
