#include "job/detached/job_context.h"

#include "catalog/records/users.h"
#include "disk/disk_usage.h"

namespace nearcut {

DetachedContext::DetachedContext(JobServices& services, WritableDataService& data)
    : services(services),
      node(services.context),
      data(data),
      spools({&node.memory.spool, [this] { return choose_temporary_directory(node.disks); }}),
      routes(node.rpc, data.get_catalog(), node.memory.ingest) {}

Result<User> DetachedContext::find_job_user(const std::string& name,
                                            const std::string& user_id) const {
  if (name == kRootUserName) {
    return User{.name = name, .roles = {Role::admin}, .is_unlimited = true};
  }
  const CatalogCache::Entry entry = node.catalog.find_entry(get_user_key(name));
  if (!entry || get_user_id(node.catalog, name) != user_id) {
    return make_error(ErrorCode::permission_denied, "user '{}' was deleted while the job ran",
                      name);
  }
  NEARCUT_ASSIGN_OR_RETURN(UserRecord record, parse_user_record(*entry));
  if (record.token_sha256.empty() || !record.user.has_role(Role::read)) {
    return make_error(ErrorCode::permission_denied,
                      "the {} of user '{}' was revoked while the job ran",
                      record.token_sha256.empty() ? "token" : "role 'read'", name);
  }
  return std::move(record.user);
}

Status DetachedClient::reserve_memory(std::size_t byte_count,
                                      const std::function<Status()>& check_interruption) {
  if (byte_count <= reservation_.get_bytes()) {
    reservation_.shrink_to(byte_count);
    return {};
  }
  reservation_ = {};
  NEARCUT_ASSIGN_OR_RETURN(reservation_, context_.node.memory.request.wait_for_bytes(
                                             byte_count, user_.name, check_interruption));
  return {};
}

Status DetachedClient::release_memory() {
  reservation_ = {};
  return {};
}

Result<Spool> DetachedClient::spool_bytes(ByteSpan bytes) {
  NEARCUT_ASSIGN_OR_RETURN(Spool spool, context_.spools.create_spool(user_.name, bytes.size()));
  NEARCUT_RETURN_IF_ERROR(spool.append_bytes(bytes));
  return spool;
}

}  // namespace nearcut
