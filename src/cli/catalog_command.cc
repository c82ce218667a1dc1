#include <nlohmann/json.hpp>

#include "catalog/records/record_removal.h"
#include "catalog/replication/backup.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "etcd/etcd_members.h"
#include "etcd/member_admission.h"
#include "etcd/member_guard.h"
#include "service/config.h"

namespace nearcut {
namespace {

using EtcdAction = Status (*)(EtcdClient&, const Arguments&);

/// These commands use a node's certificate, not a gateway, so they work while no node runs.
Command make_etcd_command(Command command, EtcdAction action) {
  command.parameters.push_back({.name = "--config",
                                .help = "The configuration of any storage or compute node",
                                .value_name = "FILE",
                                .is_required = true});
  command.run = [action](const Arguments& arguments) -> Status {
    NEARCUT_ASSIGN_OR_RETURN(const NodeConfig config,
                             load_node_config(arguments.get_text("--config")));
    EtcdClient etcd({.endpoints = config.etcd_endpoints, .tls = config.tls_files});
    return action(etcd, arguments);
  };
  return command;
}

Status run_backup(EtcdClient& etcd, const Arguments& arguments) {
  return back_up_catalog(etcd, arguments.get_text("BACKUP"));
}

Status run_restore(EtcdClient& etcd, const Arguments& arguments) {
  const std::vector<std::string> paths = arguments.get_texts("BACKUP");
  NEARCUT_ASSIGN_OR_RETURN(const NodeConfig config,
                           load_node_config(arguments.get_text("--config")));
  const RestoreOptions options{
      .paths = {paths.begin(), paths.end()},
      .data_directories = {config.data_directories.begin(), config.data_directories.end()},
      .should_replace = arguments.has_value("--replace"),
      .should_discard_newer_writes = arguments.has_value("--discard-newer-writes")};
  NEARCUT_ASSIGN_OR_RETURN(const auto path, restore_catalog(etcd, options));
  fmt::print(
      "Restored '{}'. Storage nodes delete no file until `nearcut catalog resume-gc`.\n"
      "Each version with the tag catalog-restore-N is kept until `nearcut dataset untag DATASET "
      "catalog-restore-N`.\n",
      path.string());
  return {};
}

Status run_reclaim_space(EtcdClient& etcd, const Arguments& /*arguments*/) {
  return reclaim_etcd_space(etcd);
}

Status run_clear_alarms(EtcdClient& etcd, const Arguments& /*arguments*/) {
  return clear_etcd_alarms(etcd);
}

Status admit_member(EtcdClient& etcd, const Arguments& arguments) {
  std::string url = arguments.get_text("CLIENT_URL");
  url.erase(url.find_last_not_of('/') + 1);
  const Result<Json> response =
      etcd.call_member(url, kAdmitMemberMethod, Json::object(), EtcdOptions().timeout);
  if (!response && response.error().code == ErrorCode::not_found) {
    return make_error(ErrorCode::failed_precondition, "the etcd member at {} already runs", url);
  }
  return response.map([](const Json&) {});
}

Command make_run_member_command() {
  return {.name = "run-member",
          .summary = "Run an etcd member in the foreground, as soon as it can vote safely",
          .examples = {"nearcut catalog run-member --config etcd.yml"},
          .parameters = {{.name = "--config",
                          .help = "The member's etcd.yml; its paths start at the working directory",
                          .value_name = "FILE",
                          .is_required = true},
                         {"--etcd", "The etcd program", ValueType::text, "PROGRAM", "etcd"}},
          .run = [](const Arguments& arguments) {
            return run_etcd_member(arguments.get_text("--config"), arguments.get_text("--etcd"));
          }};
}

Status run_resume_gc(EtcdClient& etcd, const Arguments& /*arguments*/) {
  return resume_garbage_collection(etcd);
}

Status run_discard_files(EtcdClient& etcd, const Arguments& arguments) {
  return discard_files(etcd, arguments.get_texts("PATH"));
}

Status list_members(EtcdClient& etcd, const Arguments& /*arguments*/) {
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<EtcdMember> members, list_etcd_members(etcd));
  std::vector<std::vector<std::string>> rows = {{"ID", "PEER URL", "CLIENT URL", "MEMBER ID"}};
  for (const EtcdMember& member : members) {
    rows.push_back({member.name.empty() ? "(not started)" : member.name, member.peer_url,
                    member.client_url, member.id});
  }
  print_table(rows);
  return {};
}

Status add_member(EtcdClient& etcd, const Arguments& arguments) {
  NEARCUT_RETURN_IF_ERROR(add_etcd_member(etcd, arguments.get_text("PEER_URL")));
  return list_members(etcd, arguments);
}

Status remove_member(EtcdClient& etcd, const Arguments& arguments) {
  NEARCUT_RETURN_IF_ERROR(remove_etcd_member(etcd, arguments.get_text("MEMBER")));
  return list_members(etcd, arguments);
}

}  // namespace

Command make_catalog_command() {
  const Parameter backup{.name = "BACKUP", .help = "The backup file", .is_required = true};
  return {
      .name = "catalog",
      .summary = "Back up and restore the catalog, and run and repair the members of etcd",
      .subcommands = {
          make_etcd_command(
              {.name = "backup",
               .summary = "Save a consistent copy of the catalog",
               .examples = {"nearcut catalog backup catalog.backup --config node.toml"},
               .parameters = {backup}},
              run_backup),
          make_etcd_command(
              {.name = "restore",
               .summary = "Load the latest of the given backups and nodes' snapshots into etcd",
               .examples = {"nearcut catalog restore catalog.backup --config node.toml"},
               .parameters = {{.name = "BACKUP",
                               .help = "A backup, or the file catalog.snapshot from a node's first "
                                       "data directory",
                               .is_required = true,
                               .is_repeated = true},
                              {.name = "--replace",
                               .help = "Discard the catalog that etcd holds now",
                               .type = ValueType::flag},
                              {.name = "--discard-newer-writes",
                               .help = "Drop the writes that nodes have and the given files lack",
                               .type = ValueType::flag}}},
              run_restore),
          make_etcd_command(
              {.name = "resume-gc",
               .summary = "After a restore, let storage nodes delete expired files again",
               .examples = {"nearcut catalog resume-gc --config node.toml"}},
              run_resume_gc),
          make_etcd_command(
              {.name = "discard-files",
               .summary = "Let storage nodes delete files that the catalog does not know",
               .examples = {"nearcut catalog discard-files shards/5f0c2a9e41d7b3086c1e9a72 "
                            "--config node.toml"},
               .parameters =
                   {{.name = "PATH",
                     .help =
                         "A path from a storage node's log. Files that a dataset needs are kept.",
                     .is_required = true,
                     .is_repeated = true}}},
              run_discard_files),
          make_etcd_command({.name = "list-members",
                             .summary = "List the members of etcd",
                             .examples = {"nearcut catalog list-members --config node.toml"}},
                            list_members),
          make_etcd_command(
              {.name = "add-member",
               .summary = "Let a new etcd member join, replacing a failed one at the same URL",
               .examples = {"nearcut catalog add-member https://10.0.0.3:2380 --config node.toml"},
               .parameters = {{.name = "PEER_URL",
                               .help = "The new member's peer URL",
                               .is_required = true}}},
              add_member),
          make_etcd_command(
              {.name = "remove-member",
               .summary = "Remove a member from etcd",
               .examples = {"nearcut catalog remove-member metadata-2 --config node.toml"},
               .parameters = {{.name = "MEMBER",
                               .help = "The member's id or peer URL",
                               .is_required = true}}},
              remove_member),
          make_run_member_command(),
          make_etcd_command(
              {.name = "admit-member",
               .summary = "Let a waiting etcd member vote, although its disk may lack writes",
               .examples =
                   {"nearcut catalog admit-member https://10.0.0.3:2379 --config node.toml"},
               .parameters = {{.name = "CLIENT_URL",
                               .help = "The member's client URL",
                               .is_required = true}}},
              admit_member),
          make_etcd_command({.name = "reclaim-space",
                             .summary = "Shrink etcd's database and clear its alarm NOSPACE",
                             .examples = {"nearcut catalog reclaim-space --config node.toml"}},
                            run_reclaim_space),
          make_etcd_command({.name = "clear-alarms",
                             .summary = "Clear etcd's alarms once their cause is repaired",
                             .examples = {"nearcut catalog clear-alarms --config node.toml"}},
                            run_clear_alarms),
      }};
}

}  // namespace nearcut
