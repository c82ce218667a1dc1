#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "filters/common/deterministic_math.h"
#include "filters/expression/compiler.h"
#include "filters/expression/parser.h"
#include "filters/testing/test_chain.h"

namespace nearcut {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string format_derive(const std::string& expression) {
  return fmt::format(R"({{"name": "derive", "variable": "result", "expression": "{}"}})",
                     expression);
}

std::vector<double> evaluate_expression(const TestDataset& data, const std::string& expression) {
  return plan_chain(data, format_derive(expression)).run().at("result");
}

TestDataset make_single_cell() {
  return TestDataset(1, {0}, {0})
      .add_variable("i", DataType::int16, {-7})
      .add_variable("j", DataType::uint8, {2})
      .add_variable("x", DataType::float32, {-7.5})
      .add_variable("sst-day", DataType::int16, {10}, {.scale = 0.5, .offset = 1})
      .add_variable("absent", DataType::float64, {kMissing});
}

TEST(ExpressionTest, EvaluatesLikePython) {
  const std::pair<const char*, double> cases[] = {{"1 + j * 3", 7},
                                                  {"i - j - 1", -10},
                                                  {"i / j", -3.5},
                                                  {"i // j", -4},
                                                  {"i % j", 1},
                                                  {"-i % -j", -1},
                                                  {"x // j", -4},
                                                  {"x % j", 0.5},
                                                  {"-x % -j", -0.5},
                                                  {"1 // 0.1", 9},
                                                  {"-j ** 2", -4},
                                                  {"j ** -1", 0.5},
                                                  {"j ** 3 ** 2", 512},
                                                  {"x ** 2", 56.25},
                                                  {"j ** -j * 8", 2},
                                                  {"i & 3 == 1", 1},
                                                  {"j | 1 ^ 3 & 2", 3},
                                                  {"1 << j + 1", 8},
                                                  {"i >> 1", -4},
                                                  {"~i", 6},
                                                  {"i & 0x10000", 65536},
                                                  {"i & 0x10000 != 0", 1},
                                                  {"0x1e+0b101 + 0o17 + 1_000", 1050},
                                                  {"1e-1 + .5 + 2.", 2.6},
                                                  {"i < j < 3", 1},
                                                  {"3 > j > 2", 0},
                                                  {"j == 2 == j != i", 1},
                                                  {"(i < j) + (x < 0)", 2},
                                                  {"not j == 3", 1},
                                                  {"not j and 0 or i", -7},
                                                  {"j and x", -7.5},
                                                  {"(j or 5) > 3", 0},
                                                  {"+True", 1},
                                                  {"(i < 0) & ~(j > 2)", 1},
                                                  {"I < 0 AND Not FALSE", 1},
                                                  {"`sst-day` * 2", 12},
                                                  {"where(j - 2, 1, x)", -7.5},
                                                  {"where(1, i, 2.5)", -7},
                                                  {"min(i, x) + max(i, j)", -5.5},
                                                  {"abs(i) + abs(x)", 14.5},
                                                  {"floor(x) * ceil(x)", 56},
                                                  {"round(x) + round(x + 1)", -14},
                                                  {"hypot(j * 2, 3) + sqrt(j * 8)", 9},
                                                  {"log10(500 * j)", 3},
                                                  {"degrees(atan2(j, 0))", 90},
                                                  {"9007199254740993 + j > 9007199254740994", 1}};
  for (const auto& [expression, expected] : cases) {
    EXPECT_THAT(evaluate_expression(make_single_cell(), expression), ElementsAre(expected))
        << expression;
  }
}

TEST(ExpressionTest, DefinesResultsWherePythonRaisesOrOperandsAreMissing) {
  const std::pair<const char*, double> cases[] = {{"i // 0", 0},
                                                  {"i % (j - 2)", 0},
                                                  {"(1 << 61 + j) // -1 < 0", 1},
                                                  {"j << 64", 0},
                                                  {"i >> 99", -1},
                                                  {"x / 0", kMissing},
                                                  {"x / 0 < 0", 1},
                                                  {"sqrt(x)", kMissing},
                                                  {"sqrt(x) >= 0", 0},
                                                  {"sqrt(x) != 0", 1},
                                                  {"j > 0 or absent > 0", kMissing},
                                                  {"not absent > 0", kMissing},
                                                  {"isnan(absent) + isnan(sqrt(x))", 2},
                                                  {"isnan(absent * 2) and not isnan(i)", 1},
                                                  {"isnan(absent) or absent < 1", 1},
                                                  {"isnan(i) or absent < 1", kMissing},
                                                  {"where(isnan(absent), i, absent)", -7},
                                                  {"where(j, absent, 1)", kMissing},
                                                  {"where(absent > 0, 1, 1)", kMissing}};
  for (const auto& test_case : cases) {
    SCOPED_TRACE(test_case.first);
    for_each_simd_target([&] {
      expect_values_near(evaluate_expression(make_single_cell(), test_case.first),
                         {test_case.second});
    });
  }
}

TEST(ExpressionTest, NamesTheCauseAndPositionOfAnError) {
  std::string nested_chain = "i";
  for (int depth = 0; depth < 20; ++depth) {
    nested_chain = "0 < (" + nested_chain + ") < 2";
  }
  const std::pair<std::string, const char*> cases[] = {
      {"", "position 1: expected a variable"},
      {"i >", "position 4: expected a variable, a number or '(', found the end"},
      {"i j", "expected an operator, found 'j'"},
      {"(i", "expected ')'"},
      {"i = 4", "use '=='"},
      {"i && j", "use 'and'"},
      {"i + not j", "found 'not'"},
      {"i ≥ 4", "byte 0xe2"},
      {"0x", "number '0x'"},
      {"1e999", "range of float64"},
      {"9223372036854775808", "range of int64"},
      {"`i", "is not closed"},
      {"k > 1", "unknown variable 'k'; valid variables: i, j"},
      {"tanh(x)", "unknown function 'tanh'; valid functions: abs"},
      {"min(x)", "takes 2 argument"},
      {"x > 1 & x < 2", "'&' needs integer operands"},
      {"`sst-day` & 1", "needs integer operands"},
      {"i == 'land'", "flag(variable, 'land')"},
      {"flag(i, 'land')", "attribute flag_meanings"},
      {std::string(100, '(') + "i", "nesting depth"},
      {std::string(100, '-') + "i", "nesting depth"},
      {nested_chain, "operators and operands exceeds"},
      {std::string(5000, ' '), "5000 bytes"}};
  for (const auto& [expression, message] : cases) {
    EXPECT_THAT(get_plan_error(make_single_cell(), format_derive(expression)), HasSubstr(message));
  }
}

TEST(ExpressionTest, ListsEachVariableOnce) {
  EXPECT_THAT(list_expression_variables("abs(a - other:b) < a or flag(`c d`, 'e')"),
              ElementsAre("a", "other:b", "c d"));
}

std::size_t count_numeric_instructions(const TestDataset& data, const std::string& expression) {
  return compile_condition(expression, plan_chain(data, "[]").get_schema())
      .value()
      .count_numeric_instructions();
}

TestDataset make_extreme_values(DataType type, const Packing& packing) {
  std::vector<double> values = make_sequence(0, 1, 100);
  visit_data_type(type, [&]<typename T>(T) {
    values[1] = static_cast<double>(std::numeric_limits<T>::lowest());
    values[2] = std::min<double>(0x1p62, static_cast<double>(std::numeric_limits<T>::max()));
    values[3] = std::is_signed_v<T> ? -1 : 3;
    values[4] = 0.1;
  });
  return TestDataset(1, {0}, make_sequence(0, 1, 100)).add_variable("v", type, values, packing);
}

class PackedConditionTest : public testing::TestWithParam<int> {
 protected:
  /// `(v + 0)` makes the second expression unpack its operand.
  static void expect_same_as_unpacked(const TestDataset& data, const std::string& prefix,
                                      const std::string& suffix) {
    SCOPED_TRACE(prefix + "v" + suffix);
    const TestChain packed = plan_chain(data, format_derive(prefix + "v" + suffix));
    const auto expected = evaluate_expression(data, prefix + "(v + 0)" + suffix);
    for_each_simd_target([&] { expect_values_near(packed.run().at("result"), expected); });
  }
};

INSTANTIATE_TEST_SUITE_P(AllTypes, PackedConditionTest,
                         testing::Range(0, static_cast<int>(DataType::float64) + 1));

TEST_P(PackedConditionTest, ThresholdOnPackedValuesEqualsComparisonOfDecodedValues) {
  for (const auto& [scale, offset] :
       {std::pair<double, double>{1, 0}, {0.01F, 273.15F}, {-0.3, 7.1}, {0, 5}, {1e-15, 100}}) {
    const auto data =
        make_extreme_values(static_cast<DataType>(GetParam()), {0, scale, offset, {9}});
    EXPECT_EQ(count_numeric_instructions(data, "-1 < v <= 273.15 + 2"), 0U);
    const double decoded = 37 * scale + offset;
    for (const double threshold : {decoded, std::nextafter(decoded, 1e9),
                                   std::nextafter(decoded, -1e9), 0.1, -1.0, 0.0, 1e300, -1e300}) {
      for (const char* comparison : {"<", "<=", ">", ">=", "==", "!="}) {
        expect_same_as_unpacked(data, "", fmt::format(" {} {}", comparison, threshold));
        expect_same_as_unpacked(data, fmt::format("{} {} ", threshold, comparison), "");
      }
    }
  }
}

TEST_P(PackedConditionTest, ThresholdOnShiftedAndScaledValuesIsAnExactRangeTest) {
  const auto data =
      make_extreme_values(static_cast<DataType>(GetParam()), {0, 0.01F, 273.15F, {9}});
  EXPECT_EQ(count_numeric_instructions(data, "(v - 273.15) * -1.8 + 32 > 2"), 0U);
  const double converted = (37 * double{0.01F} + double{273.15F} - 273.15) * -1.8 + 32;
  for (const double threshold :
       {converted, std::nextafter(converted, 1e9), std::nextafter(converted, -1e9), 1e300}) {
    for (const char* comparison : {"<", "<=", ">", ">=", "==", "!="}) {
      expect_same_as_unpacked(data, "(",
                              fmt::format(" - 273.15) * -1.8 + 32 {} {}", comparison, threshold));
    }
  }
}

TEST(ExpressionTest, ArithmeticChainsGiveTheBitsOfSingleInstructions) {
  const TestDataset data = TestDataset(2, {0, 1}, make_sequence(0, 0.1, 700))
                               .add_random_variable("a", DataType::int16, 1)
                               .add_random_variable("b", DataType::float32, 2)
                               .add_variable("k", DataType::int32, make_sequence(-350, 1, 2800));
  for (const char* form :
       {"{0} - {1}", "-abs({0} - {1} + 2.5) ** 2 / {2}", "1e307 * {0} * {1}", "{0} * 1e304 * {2}",
        "{0} / {2}", "abs({0} - {1} + 2.5) < 9", "abs({0} - {1}) * -2 <= -9",
        "abs({0} / {2} - 0.5) >= 0", "abs({2} * 0.5 - 7) != 0", "abs({0} - {1}) < -1",
        "sqrt({0} / {1}) - {0} * {2}", "{0} * {1} <= {2}", "{0} > 9 and {0} - {1} > 3",
        "{2} < 900 and {0} / {0} != {1} / {1}", "{2} > 0 and {0} - {0} != {1}",
        "not {0} + {1} >= 80 or {0} < {1}", "isnan({0} - {1}) and {0} * 1.0 == {0}"}) {
    // No chain includes the function `max`.
    const std::string chained = fmt::format(fmt::runtime(form), "a", "b", "k");
    const std::string single =
        fmt::format(fmt::runtime(form), "max(a, a)", "max(b, b)", "max(k, k)");
    for (const std::string prefix : {R"({"name": "mask", "keep": ")",
                                     R"({"name": "derive", "variable": "c", "expression": ")"}) {
      SCOPED_TRACE(prefix + chained);
      const TestResult expected = plan_chain(data, prefix + single + "\"}").run();
      const TestChain chain = plan_chain(data, prefix + chained + "\"}");
      for_each_simd_target([&] { expect_same_bits(chain.run(), expected); });
    }
  }
}

TEST_P(PackedConditionTest, BitTestOnPackedValuesEqualsTestOfWidenedValues) {
  const auto type = static_cast<DataType>(GetParam());
  const TestDataset data = make_extreme_values(type, {});
  if (is_floating_point(type)) {
    EXPECT_THAT(get_plan_error(data, format_derive("v & 1")), HasSubstr("integer operands"));
    return;
  }
  EXPECT_EQ(count_numeric_instructions(data, "not 1 << 3 & v"), 0U);
  for (const char* bit_mask : {"6", "0x80", "0x8000", "0x180000000", "-2", "0"}) {
    for (const char* value : {"0", "2", "1", "2.0", bit_mask}) {
      expect_same_as_unpacked(data, "", fmt::format(" & {} == {}", bit_mask, value));
      expect_same_as_unpacked(data, fmt::format("{} != {} & ", value, bit_mask), "");
    }
  }
}

TEST(ExpressionTest, TestsCfFlagsByName) {
  using Numbers = std::vector<double>;
  TestDataset data(1, {0}, {0, 1, 2, 3});
  data.add_variable(
      "bits", DataType::int8, {0, 2, -128, -126}, {},
      {{"flag_meanings", "land ice spare spare"}, {"flag_masks", Numbers{2, -128, 4, 8}}});
  data.add_variable("codes", DataType::uint8, {0, 255, 1, 5}, {.missing_values = {5}},
                    {{"flag_meanings", "bad good best"}, {"flag_values", Numbers{0, -1}}});
  data.add_variable("mixed", DataType::int16, {4, 8, 12, 9}, {},
                    {{"flag_meanings", "low high"},
                     {"flag_masks", Numbers{12, 12}},
                     {"flag_values", Numbers{4, 8}}});

  expect_values_near(evaluate_expression(data, "flag(bits, 'land')"), {0, 1, 0, 1});
  expect_values_near(evaluate_expression(data, "not flag(bits, 'ICE')"), {1, 1, 0, 0});
  expect_values_near(evaluate_expression(data, "flag(codes, 'good')"), {0, 1, 0, kMissing});
  expect_values_near(evaluate_expression(data, "flag(mixed, 'high')"), {0, 1, 0, 1});
  EXPECT_THAT(get_plan_error(data, format_derive("flag(bits, 'lake')")),
              HasSubstr("no flag 'lake'; valid flags: land, ice"));
  EXPECT_THAT(get_plan_error(data, format_derive("flag(bits, 'spare')")),
              HasSubstr("several flags"));
  EXPECT_THAT(get_plan_error(data, format_derive("flag(codes, 'best')")), HasSubstr("word 3"));
}

std::string generate_expression(std::mt19937_64& generator, int depth) {
  constexpr const char* kLeaves[] = {"a", "b", "k", "k", "0", "3", "-1", "2.5", "True", "1e308"};
  constexpr const char* kForms[] = {
      "({} + {})",         "({} - {})",   "({} * {})",       "({} / {})",     "({} // {})",
      "({} % {})",         "({} ** {})",  "({} & {})",       "({} | {})",     "({} ^ {})",
      "({} << {})",        "({} >> {})",  "({} < {} <= {})", "({} != {})",    "({} == {})",
      "({} and {})",       "({} or {})",  "(not {})",        "(~{})",         "(-{})",
      "where({}, {}, {})", "min({}, {})", "max({}, {})",     "abs({})",       "sqrt({})",
      "exp({})",           "log({})",     "sin({})",         "atan2({}, {})", "round({})",
      "floor({})",         "ceil({})",    "isnan({})"};
  if (depth == 0 || generator() % 6 == 0) {
    return kLeaves[generator() % std::size(kLeaves)];
  }
  const std::string operands[] = {generate_expression(generator, depth - 1),
                                  generate_expression(generator, depth - 1),
                                  generate_expression(generator, depth - 1)};
  return fmt::format(fmt::runtime(kForms[generator() % std::size(kForms)]), operands[0],
                     operands[1], operands[2]);
}

TEST(ExpressionTest, RandomExpressionsGiveTheSameBitsOnEveryInstructionSet) {
  const TestDataset data = TestDataset(1, {0}, make_sequence(0, 0.1, 700))
                               .add_random_variable("a", DataType::int16, 1)
                               .add_random_variable("b", DataType::float32, 2)
                               .add_variable("k", DataType::int32, make_sequence(-350, 1, 700));
  std::mt19937_64 generator(3);
  int valid_count = 0;
  for (int index = 0; index < 2000; ++index) {
    const std::string expression = generate_expression(generator, 3);
    SCOPED_TRACE(expression);
    if (const Result<TestChain> chain = TestChain::create_chain(data, format_derive(expression))) {
      const TestResult expected = chain->run();
      for_each_simd_target([&] { expect_same_bits(chain->run(), expected); });
      ++valid_count;
    } else {
      EXPECT_THAT(chain.error().message, HasSubstr("needs integer operands"));
    }
  }
  EXPECT_GT(valid_count, 1000);
}

TEST(ExpressionTest, CorruptedExpressionsCompileOrReportAPosition) {
  const TestChain chain = plan_chain(TestDataset(1, {0}, {0})
                                         .add_variable("a", DataType::float32, {1})
                                         .add_variable("b", DataType::uint8, {1})
                                         .add_variable("k", DataType::int64, {1}),
                                     "[]");
  std::mt19937_64 generator(4);
  for (int index = 0; index < 20000; ++index) {
    std::string text = generate_expression(generator, 3);
    text[generator() % text.size()] = static_cast<char>(generator() % 140);
    text.erase(generator() % text.size(), index % 3);
    if (const auto program = compile_condition(text, chain.get_schema())) {
      ASSERT_EQ(program->result_type, ExpressionType::boolean) << text;
    } else {
      ASSERT_THAT(program.error().message, HasSubstr("at position"));
    }
  }
}

}  // namespace
}  // namespace nearcut
