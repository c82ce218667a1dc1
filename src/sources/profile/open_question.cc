#include "sources/profile/open_question.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

namespace nearcut {
namespace {

std::string quote_for_shell(const std::string& text) {
  const auto is_plain = [](unsigned char code) {
    return std::isalnum(code) != 0 || std::string_view("_=:,.+-/%").find(code) != std::string::npos;
  };
  return std::ranges::all_of(text, is_plain)
             ? text
             : fmt::format("'{}'", boost::replace_all_copy(text, "'", R"('\'')"));
}

}  // namespace

std::string format_options(const std::vector<OptionValue>& options) {
  std::vector<std::string> words;
  for (const auto& [name, value] : options) {
    words.push_back(name + " " + quote_for_shell(value));
  }
  return fmt::format("{}", fmt::join(words, " "));
}

Status check_no_open_questions(const std::vector<OpenQuestion>& questions) {
  if (questions.empty()) {
    return {};
  }
  std::vector<std::string> sentences;
  for (const OpenQuestion& question : questions) {
    sentences.push_back(fmt::format("'{}': {}.", question.path, question.problem));
    for (const Reading& reading : question.readings) {
      sentences.push_back(fmt::format("If {}, pass {} ({}).", reading.condition,
                                      format_options(reading.options), reading.result));
    }
  }
  return make_error(ErrorCode::invalid_argument, "{} --inspect lists the questions of all files",
                    fmt::join(sentences, " "));
}

}  // namespace nearcut
