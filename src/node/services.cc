#include "node/services.h"

namespace nearcut {

Status create_services([[maybe_unused]] NodeContext& context,
                       [[maybe_unused]] ServiceList& services) {
  return {};
}

}  // namespace nearcut
