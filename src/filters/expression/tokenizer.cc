#include "filters/expression/tokenizer.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "base/text.h"

namespace nearcut {
namespace {

using Kind = ExpressionToken::Kind;

struct Symbol {
  std::string_view text;
  /// Set for an operator of another language, which is an error.
  std::string_view replacement;
};

// A symbol precedes its prefixes.
constexpr Symbol kSymbols[] = {
    {"**"}, {"//"},        {"<<"},       {">>"},       {"<="},      {">="},       {"=="},
    {"!="}, {"&&", "and"}, {"||", "or"}, {"=>", ">="}, {"=", "=="}, {"!", "not"}, {"<"},
    {">"},  {"+"},         {"-"},        {"*"},        {"/"},       {"%"},        {"&"},
    {"|"},  {"^"},         {"~"},        {"("},        {")"},       {","}};

bool is_digit(char character) { return character >= '0' && character <= '9'; }

bool is_name_character(char character) {
  return is_digit(character) || character == '_' || (character >= 'a' && character <= 'z') ||
         (character >= 'A' && character <= 'Z');
}

/// Returns true if all of `text` is a number that `value` can represent.
template <typename T, typename... Base>
bool parse_number(std::string_view text, T& value, Base... base) {
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value, base...);
  return result.ec == std::errc() && result.ptr == end;
}

int get_number_base(std::string_view text) {
  const std::string prefix = to_lower_case(text.substr(0, 2));
  return prefix == "0x" ? 16 : prefix == "0o" ? 8 : prefix == "0b" ? 2 : 10;
}

// Each read function fills `token` from the start of `text`, and returns the token's length.

Result<std::size_t> read_number(std::string_view text, ExpressionToken& token) {
  const int base = get_number_base(text);
  std::size_t length = 1;
  for (; length < text.size(); ++length) {
    const bool is_exponent_sign = base == 10 && (text[length] == '+' || text[length] == '-') &&
                                  (text[length - 1] == 'e' || text[length - 1] == 'E');
    if (!is_name_character(text[length]) && text[length] != '.' && !is_exponent_sign) {
      break;
    }
  }
  token.text = text.substr(0, length);
  std::string digits = token.text.substr(base == 10 ? 0 : 2);
  std::erase(digits, '_');
  const bool is_real = base == 10 && !std::ranges::all_of(digits, is_digit);
  token.kind = is_real ? Kind::real : Kind::integer;
  if (is_real ? parse_number(digits, token.real_value)
              : parse_number(digits, token.integer_value, base)) {
    return length;
  }
  return make_expression_error(
      token.offset, fmt::format("number '{}' is malformed or outside the range of {}", token.text,
                                is_real ? "float64" : "int64"));
}

std::size_t read_name(std::string_view text, ExpressionToken& token) {
  const auto end = std::ranges::find_if(
      text, [](char character) { return !is_name_character(character) && character != ':'; });
  token.kind = Kind::name;
  token.text.assign(text.begin(), end);
  const std::string keyword = to_lower_case(token.text);
  if (keyword == "and" || keyword == "or" || keyword == "not") {
    token.kind = Kind::symbol;
    token.text = keyword;
  } else if (keyword == "true" || keyword == "false") {
    token.kind = Kind::boolean;
    token.integer_value = keyword == "true" ? 1 : 0;
  }
  return token.text.size();
}

Result<std::size_t> read_quoted_text(std::string_view text, ExpressionToken& token) {
  const std::size_t closing_offset = text.find(text.front(), 1);
  if (closing_offset == std::string_view::npos) {
    return make_expression_error(token.offset, fmt::format("{} is not closed", text.front()));
  }
  token.kind = text.front() == '`' ? Kind::name : Kind::string;
  token.text = text.substr(1, closing_offset - 1);
  return closing_offset + 1;
}

Result<std::size_t> read_symbol(std::string_view text, ExpressionToken& token) {
  for (const Symbol& symbol : kSymbols) {
    if (!text.starts_with(symbol.text)) {
      continue;
    }
    if (!symbol.replacement.empty()) {
      return make_expression_error(token.offset, fmt::format("'{}' is no operator; use '{}'",
                                                             symbol.text, symbol.replacement));
    }
    token.kind = Kind::symbol;
    token.text = symbol.text;
    return symbol.text.size();
  }
  const unsigned byte = static_cast<unsigned char>(text.front());
  return make_expression_error(
      token.offset, byte > ' ' && byte <= '~'
                        ? fmt::format("unexpected character '{}'", text.front())
                        : fmt::format("byte {:#04x} is not a printable ASCII character", byte));
}

Result<std::size_t> read_token(std::string_view text, ExpressionToken& token) {
  const char first = text.front();
  if (is_digit(first) || (first == '.' && text.size() > 1 && is_digit(text[1]))) {
    return read_number(text, token);
  }
  if (is_name_character(first)) {
    return read_name(text, token);
  }
  if (first == '\'' || first == '"' || first == '`') {
    return read_quoted_text(text, token);
  }
  return read_symbol(text, token);
}

}  // namespace

tl::unexpected<Error> make_expression_error(std::size_t offset, std::string_view message) {
  return make_error(ErrorCode::invalid_argument, "at position {}: {}", offset + 1, message);
}

Result<std::vector<ExpressionToken>> tokenize_expression(std::string_view text) {
  std::vector<ExpressionToken> tokens;
  std::size_t offset = 0;
  while ((offset = text.find_first_not_of(" \t\r\n", offset)) != std::string_view::npos) {
    ExpressionToken token{.offset = offset};
    NEARCUT_ASSIGN_OR_RETURN(const std::size_t length, read_token(text.substr(offset), token));
    tokens.push_back(std::move(token));
    offset += length;
  }
  tokens.push_back({.kind = Kind::end, .offset = text.size()});
  return tokens;
}

}  // namespace nearcut
