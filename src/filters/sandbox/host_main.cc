// nearcut-filter-host: confines itself, then loads and runs one registered filter.

#include <dlfcn.h>
#include <linux/futex.h>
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

#include "filters/sandbox/block_calls.h"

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

bool restrict_system_calls() {
  struct sigaction action{};
  action.sa_sigaction = emulate_system_call;
  action.sa_flags = SA_SIGINFO;
  scmp_filter_ctx policy = seccomp_init(SCMP_ACT_TRAP);
  bool is_valid = policy != nullptr && sigaction(SIGSYS, &action, nullptr) == 0;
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
  return is_valid && allow_with_argument(SYS_write, 0, kSocketDescriptor) &&
         allow_with_argument(SYS_futex, 1, FUTEX_WAKE_PRIVATE) && seccomp_load(policy) == 0;
}

bool limit_resources() {
  rlim_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count;
  const rlim_t limit_bytes = page_count * getpagesize() + control->private_bytes;
  const rlimit address_space{limit_bytes, limit_bytes};
  const rlimit zero{0, 0};
  // The parent may have ended before PR_SET_PDEATHSIG.
  return page_count > 0 && setrlimit(RLIMIT_AS, &address_space) == 0 &&
         setrlimit(RLIMIT_CORE, &zero) == 0 && prctl(PR_SET_DUMPABLE, 0) == 0 &&
         prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == control->parent_process_id;
}

bool map_shared_memory() {
  void* memory = mmap(nullptr, lseek(kSharedMemoryDescriptor, 0, SEEK_END), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_POPULATE, kSharedMemoryDescriptor, 0);
  control = static_cast<ControlBlock*>(memory);
  return memory != MAP_FAILED && close(kSharedMemoryDescriptor) == 0 &&
         control->protocol_version == kProtocolVersion;
}

const nearcut_filter& load_filter() {
  // emulate_system_call() ignores the path.
  void* library = dlopen("/filter.so", RTLD_NOW);
  void* entry_point = library != nullptr ? dlsym(library, "nearcut_get_filter") : nullptr;
  if (entry_point == nullptr) {
    exit_with_error("cannot load the shared library: ", dlerror());
  }
  const nearcut_filter* filter = reinterpret_cast<decltype(&nearcut_get_filter)>(entry_point)();
  if (filter == nullptr || filter->abi_version != NEARCUT_FILTER_ABI_VERSION) {
    exit_with_error("nearcut_get_filter() must return a filter with abi_version=",
                    std::to_string(NEARCUT_FILTER_ABI_VERSION));
  }
  if (filter->process == nullptr ||
      (filter->state_count > 0 && (filter->merge == nullptr || filter->finalize == nullptr))) {
    exit_with_error("a filter needs 'process', and a reducer also 'merge' and 'finalize'");
  }
  return *filter;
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
  const Json manifest = {{"abi_version", filter.abi_version},
                         {"name", convert_text(filter.name)},
                         {"description", convert_text(filter.description)},
                         {"input_count", filter.input_count},
                         {"halo", filter.halo},
                         {"memory_bytes", filter.memory_bytes},
                         {"state_count", filter.state_count},
                         {"parameters", parameters},
                         {"outputs", outputs}};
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

[[noreturn]] void serve_requests() {
  receive_request();
  if (!limit_resources() || !restrict_system_calls()) {
    exit_with_error("cannot confine the process: ", std::strerror(errno));
  }
  try {
    const nearcut_filter& filter = load_filter();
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

}  // namespace
}  // namespace nearcut::sandbox

/// The host does not link base/simd_target.cc: its kernels use the instruction set of its node.
nearcut::SimdTarget nearcut::get_simd_target() { return sandbox::control->simd_target; }

int main() {
  if (!nearcut::sandbox::map_shared_memory()) {
    std::fputs("nearcut-filter-host must be started by nearcut of the same version\n", stderr);
    return 1;
  }
  nearcut::sandbox::serve_requests();
}
