#pragma once

namespace nearcut {

/// Makes the process write the signal's name and a stack trace to standard error before it dies of
/// a fault or of abort(). `addr2line -Cfe PROGRAM OFFSET` resolves a frame `PROGRAM(+OFFSET)`.
void install_fatal_signal_handler();

}  // namespace nearcut
