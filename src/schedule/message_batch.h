#pragma once

#include <cstdint>
#include <optional>
#include <utility>

namespace nearcut::schedule {

enum class Urgency : std::uint8_t {
  /// Sent by the next flush.
  immediate,
  /// Sent with the next immediate content, or after kMaxDeferredTickCount ticks.
  deferrable,
};

/// The unsent content from one end of a session to the other, in its original order. A coordinator
/// spends most of its time per message, not per command or event
/// (journal/design/message-batching.md).
template <typename Message>
class MessageBatch {
 public:
  static constexpr int kMaxDeferredTickCount = 3;

  /// Returns the message, to which the caller may add content.
  Message& open_message() { return message_ ? *message_ : message_.emplace(); }

  /// Returns true if the batch was not due before. The caller must then arrange its flush.
  [[nodiscard]] bool mark_due() {
    open_message();
    return !std::exchange(is_due_, true);
  }

  /// Like mark_due() if deferred content has waited long enough, and otherwise returns false.
  [[nodiscard]] bool count_tick() {
    return message_ && ++tick_count_ >= kMaxDeferredTickCount && mark_due();
  }

  [[nodiscard]] bool is_due() const { return is_due_; }

  void move_message_to(Message& destination) {
    destination.Swap(&open_message());
    *this = {};
  }

 private:
  std::optional<Message> message_;
  bool is_due_ = false;
  int tick_count_ = 0;
};

}  // namespace nearcut::schedule
