#include "filters/normal_form.h"

#include "base/hash.h"

namespace nearcut {

void NormalForm::begin_entry(std::string_view key) {
  fmt::format_to(std::back_inserter(text_), "{}{}=", text_.empty() ? "" : " ", key);
}

void NormalForm::append_text(std::string_view text) {
  // The length keeps a text that holds separators from being read as several values.
  fmt::format_to(std::back_inserter(text_), "{}'{},", text.size(), text);
}

void NormalForm::append_hash(ByteSpan bytes) { text_ += '#' + compute_sha256(bytes); }

}  // namespace nearcut
