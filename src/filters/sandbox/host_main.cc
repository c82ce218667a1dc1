// nearcut-filter-host: forks on request. Each fork confines itself, then loads and runs one
// registered filter.

#include <dlfcn.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <bit>
#include <csignal>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "filters/sandbox/block_calls.h"
#include "filters/sandbox/fork_request.h"

namespace nearcut::sandbox {
namespace {

// The signal handler needs these.
ControlBlock* control = nullptr;
bool is_code_opened = false;

void send_reply(Reply reply) {
  if (write(kSocketDescriptor, &reply, 1) != 1) {
    _exit(1);
  }
}

void append_text(std::string_view text) {
  const std::size_t size = std::min(control->text_size, control->text.size());
  control->text_size = size + text.copy(control->text.data() + size, control->text.size() - size);
}

[[noreturn]] void exit_with_error(std::string_view message, std::string_view detail = "") {
  append_text(message);
  append_text(detail);
  send_reply(Reply::failure);
  _exit(1);
}

/// Runs in place of each system call that the seccomp policy refuses. It gives the dynamic loader
/// the inherited descriptor of the code, so the policy never has to allow a call that takes a path.
/// Confinement does not depend on this handler.
void emulate_system_call(int /*signal_number*/, siginfo_t* information, void* context) {
  mcontext_t& machine = static_cast<ucontext_t*>(context)->uc_mcontext;
#ifdef __x86_64__
  const std::array arguments{machine.gregs[REG_RDI], machine.gregs[REG_RSI],
                             machine.gregs[REG_RDX]};
  auto& result = machine.gregs[REG_RAX];
#else
  const std::array arguments{machine.regs[0], machine.regs[1], machine.regs[2]};
  auto& result = machine.regs[0];
#endif
  const int number = information->si_syscall;
  if (number == SYS_openat && !std::exchange(is_code_opened, true)) {
    result = kCodeDescriptor;
  } else if (number == SYS_openat) {
    exit_with_error("forbidden system call openat: ", std::bit_cast<const char*>(arguments[1]));
  } else if (number == SYS_newfstatat && *std::bit_cast<const char*>(arguments[1]) == '\0') {
    result = syscall(SYS_fstat, arguments[0], arguments[2]);
  } else if (number == SYS_write) {
    append_text({std::bit_cast<const char*>(arguments[1]), static_cast<std::size_t>(arguments[2])});
    result = arguments[2];
  } else if (number == SYS_tgkill) {
    exit_with_error("aborted");
  } else {
    const char* name = seccomp_syscall_resolve_num_arch(SCMP_ARCH_NATIVE, number);
    exit_with_error("forbidden system call ", name != nullptr ? name : std::to_string(number));
  }
}

/// Returns an empty program after a failure.
std::vector<sock_filter> compile_system_call_policy() {
  scmp_filter_ctx policy = seccomp_init(SCMP_ACT_TRAP);
  bool is_valid = policy != nullptr;
  for (const int number : {SYS_read, SYS_pread64, SYS_fstat, SYS_close, SYS_brk, SYS_mmap,
                           SYS_mremap, SYS_munmap, SYS_mprotect, SYS_getpid, SYS_gettid,
                           SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_exit_group}) {
    is_valid = is_valid && seccomp_rule_add(policy, SCMP_ACT_ALLOW, number, 0) == 0;
  }
  const auto allow_with_argument = [&](int number, unsigned index, scmp_datum_t value) {
    const scmp_arg_cmp condition{index, SCMP_CMP_EQ, value};
    return seccomp_rule_add_array(policy, SCMP_ACT_ALLOW, number, 1, &condition) == 0;
  };
  // pthread_once(), which exceptions use, ends with a wake-up.
  is_valid = is_valid && allow_with_argument(SYS_write, 0, kSocketDescriptor) &&
             allow_with_argument(SYS_futex, 1, FUTEX_WAKE_PRIVATE);
  const int file = memfd_create("policy", 0);
  is_valid = is_valid && seccomp_export_bpf(policy, file) == 0;
  const off_t byte_count = is_valid ? lseek(file, 0, SEEK_END) : 0;
  std::vector<sock_filter> program(byte_count / sizeof(sock_filter));
  if (pread(file, program.data(), byte_count, 0) != byte_count) {
    program.clear();
  }
  close(file);
  seccomp_release(policy);
  return program;
}

rlim_t read_mapped_page_count() {
  rlim_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  return page_count;
}

/// What the fork server computes once for all hosts.
struct Confinement {
  std::vector<sock_filter> policy = compile_system_call_policy();
  rlim_t initial_page_count = read_mapped_page_count();
};

bool restrict_system_calls(std::span<sock_filter> policy) {
  struct sigaction action{};
  action.sa_sigaction = emulate_system_call;
  action.sa_flags = SA_SIGINFO;
  const sock_fprog program{static_cast<unsigned short>(policy.size()), policy.data()};
  // The kernel refuses an empty program.
  return sigaction(SIGSYS, &action, nullptr) == 0 && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

bool limit_resources(rlim_t page_count, rlim_t shared_bytes) {
  const rlim_t limit_bytes = page_count * getpagesize() + shared_bytes + control->private_bytes;
  const rlimit address_space{limit_bytes, limit_bytes};
  const rlimit zero{0, 0};
  // The parent may have ended before PR_SET_PDEATHSIG.
  return page_count > 0 && setrlimit(RLIMIT_AS, &address_space) == 0 &&
         setrlimit(RLIMIT_CORE, &zero) == 0 && prctl(PR_SET_DUMPABLE, 0) == 0 &&
         prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == control->parent_process_id;
}

bool map_shared_memory(std::size_t shared_bytes) {
  void* memory = mmap(nullptr, shared_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE,
                      kSharedMemoryDescriptor, 0);
  control = static_cast<ControlBlock*>(memory);
  return memory != MAP_FAILED && close(kSharedMemoryDescriptor) == 0;
}

nearcut_filter load_filter() {
  // emulate_system_call() ignores the path.
  void* library = dlopen("/filter.so", RTLD_NOW);
  void* entry_point = library != nullptr ? dlsym(library, "nearcut_get_filter") : nullptr;
  if (entry_point == nullptr) {
    exit_with_error("cannot load the shared library: ", dlerror());
  }
  const nearcut_filter* filter = reinterpret_cast<decltype(&nearcut_get_filter)>(entry_point)();
  if (filter == nullptr || filter->abi_version < 1 ||
      filter->abi_version > NEARCUT_FILTER_ABI_VERSION) {
    exit_with_error("nearcut_get_filter() must return a filter with abi_version=1 to ",
                    std::to_string(NEARCUT_FILTER_ABI_VERSION));
  }
  if (filter->process == nullptr ||
      (filter->state_count > 0 && (filter->merge == nullptr || filter->finalize == nullptr))) {
    exit_with_error("a filter needs 'process', and a reducer also 'merge' and 'finalize'");
  }
  nearcut_filter copy{};
  std::memcpy(&copy, filter,
              filter->abi_version == 1 ? offsetof(nearcut_filter, along) : sizeof(copy));
  return copy;
}

std::string format_manifest(const nearcut_filter& filter) {
  using Json = nlohmann::json;
  const auto convert_text = [](const char* text) { return text != nullptr ? text : ""; };
  Json parameters = Json::array();
  for (const nearcut_parameter& parameter : std::span(filter.parameters, filter.parameter_count)) {
    parameters.push_back(
        {{"name", convert_text(parameter.name)}, {"default", parameter.default_value}});
  }
  Json outputs = Json::array();
  for (const nearcut_output& output : std::span(filter.outputs, filter.output_count)) {
    outputs.push_back({{"suffix", convert_text(output.suffix)},
                       {"title", convert_text(output.title)},
                       {"units", convert_text(output.units)}});
  }
  Json manifest = {{"abi_version", filter.abi_version},
                   {"name", convert_text(filter.name)},
                   {"description", convert_text(filter.description)},
                   {"input_count", filter.input_count},
                   {"halo", filter.halo},
                   {"memory_bytes", filter.memory_bytes},
                   {"state_count", filter.state_count},
                   {"parameters", parameters},
                   {"outputs", outputs}};
  if (filter.along != NEARCUT_ALONG_NONE) {
    const std::array names = {"time", "level", "unknown"};
    manifest["along"] = names[std::min<std::size_t>(filter.along, names.size()) - 1];
  }
  if (filter.keeps_axis != 0) {
    manifest["keeps_axis"] = true;
  }
  if (filter.omits_input_prefix != 0) {
    manifest["omits_input_prefix"] = true;
  }
  for (std::uint32_t bit = 1; const char* name : {"time", "level", "lat", "lon"}) {
    if ((filter.used_coordinates & std::exchange(bit, 2 * bit)) != 0) {
      manifest["used_coordinates"].push_back(name);
    }
  }
  for (std::size_t index = 0; filter.input_names != nullptr && index < filter.input_count;
       ++index) {
    manifest["input_names"].push_back(convert_text(filter.input_names[index]));
  }
  return manifest.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Request receive_request() {
  Request request{};
  if (read(kSocketDescriptor, &request, 1) != 1) {
    _exit(0);
  }
  control->text_size = 0;
  return request;
}

[[noreturn]] void serve_requests(const HostDescriptors& descriptors, Confinement& confinement) {
  // Received descriptors ascend from at least 1, so none is overwritten before its turn. The first
  // replaces the fork server's socket.
  for (int index = 0; index < std::ssize(descriptors); ++index) {
    if (dup2(descriptors[index], index) != index) {
      _exit(1);
    }
  }
  closefrom(kCodeDescriptor + 1);
  const off_t shared_bytes = lseek(kSharedMemoryDescriptor, 0, SEEK_END);
  if (!map_shared_memory(shared_bytes)) {
    _exit(1);
  }
  receive_request();
  if (!limit_resources(confinement.initial_page_count, shared_bytes) ||
      !restrict_system_calls(confinement.policy)) {
    exit_with_error("cannot confine the process: ", std::strerror(errno));
  }
  try {
    const nearcut_filter filter = load_filter();
    control->text_size = 0;
    append_text(format_manifest(filter));
    while (true) {
      send_reply(Reply::success);
      if (const char* message = call_filter_function(filter, receive_request(), *control)) {
        exit_with_error(message);
      }
    }
  } catch (const std::bad_alloc&) {
    exit_with_error("an allocation exceeds the declared memory_bytes");
  } catch (const std::exception& exception) {
    exit_with_error(exception.what());
  }
}

/// Returns when the node closes the socket or sends an invalid request.
void serve_fork_requests() {
  // No other process of this user may trace the server and thereby change later hosts.
  prctl(PR_SET_DUMPABLE, 0);
  Confinement confinement;
  while (true) {
    ForkRequest request;
    if (recvmsg(kSocketDescriptor, &request.message, 0) != sizeof(kProtocolVersion) ||
        request.protocol_version != kProtocolVersion || request.message.msg_flags != 0) {
      return;
    }
    // With CLONE_PARENT, the node can kill and wait for the host without a race on its process id.
    const auto process_id = static_cast<pid_t>(
        syscall(SYS_clone, CLONE_PARENT | SIGCHLD, nullptr, nullptr, nullptr, nullptr));
    if (process_id == 0) {
      serve_requests(request.get_descriptors(), confinement);
    }
    const ForkReply reply{process_id, errno};
    closefrom(kSocketDescriptor + 1);
    send(kSocketDescriptor, &reply, sizeof(reply), MSG_NOSIGNAL);
  }
}

}  // namespace
}  // namespace nearcut::sandbox

/// The host does not link base/simd_target.cc: its kernels use the instruction set of its node.
nearcut::SimdTarget nearcut::get_simd_target() { return sandbox::control->simd_target; }

int main() {
  nearcut::sandbox::serve_fork_requests();
  std::fputs("nearcut-filter-host must be started by nearcut of the same version\n", stderr);
  return 1;
}
