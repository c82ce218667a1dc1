#include "grid/calendar.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace nearcut {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

std::string describe_period(std::string_view text, Calendar calendar = Calendar::standard) {
  const Result<TimePeriod> period = parse_time_period(calendar, text);
  return period ? format_time_value(calendar, period->inclusive_min) + "/" +
                      format_time_value(calendar, period->exclusive_max)
                : period.error().message;
}

std::string decode_time(Calendar calendar, std::string_view units_text, double coordinate,
                        double relative_precision = 0) {
  const Result<TimeUnits> units = parse_time_units(calendar, units_text);
  return units ? format_time_value(calendar,
                                   decode_time_coordinate(*units, coordinate, relative_precision))
               : units.error().message;
}

TEST(CalendarTest, MatchesDayNumbersComputedByCftime) {
  const auto get_day_number = [](Calendar calendar, DateTime date) {
    return to_time_value(calendar, date) / kSecondsPerDay;
  };
  EXPECT_EQ(get_day_number(Calendar::standard, {1, 1, 1}), -719164);
  EXPECT_EQ(get_day_number(Calendar::standard, {2100, 3, 1}), 47541);
  EXPECT_EQ(get_day_number(Calendar::proleptic_gregorian, {1, 1, 1}), -719162);
  EXPECT_EQ(get_day_number(Calendar::proleptic_gregorian, {2100, 3, 1}), 47541);
  EXPECT_EQ(get_day_number(Calendar::julian, {1, 1, 1}), -719177);
  EXPECT_EQ(get_day_number(Calendar::julian, {2100, 3, 1}), 47542);
  EXPECT_EQ(get_day_number(Calendar::noleap, {1, 1, 1}), -718685);
  EXPECT_EQ(get_day_number(Calendar::noleap, {2100, 3, 1}), 47509);
  EXPECT_EQ(get_day_number(Calendar::all_leap, {1, 1, 1}), -720654);
  EXPECT_EQ(get_day_number(Calendar::all_leap, {2100, 3, 1}), 47640);
  EXPECT_EQ(get_day_number(Calendar::day_360, {1, 1, 1}), -708840);
  EXPECT_EQ(get_day_number(Calendar::day_360, {2100, 3, 1}), 46860);
}

TEST(CalendarTest, ConvertsEveryDayToADateAndBack) {
  for (const Calendar calendar :
       {Calendar::standard, Calendar::proleptic_gregorian, Calendar::julian, Calendar::noleap,
        Calendar::all_leap, Calendar::day_360}) {
    for (int day_number = -900'000; day_number < 200'000; ++day_number) {
      const double time_value = day_number * kSecondsPerDay + 45'000.5;
      const DateTime date = to_date_time(calendar, time_value);
      ASSERT_TRUE(date.day >= 1 && date.day <= (date.month == 2 ? 30 : 31)) << day_number;
      ASSERT_EQ(to_time_value(calendar, date), time_value) << day_number;
    }
  }
}

TEST(CalendarTest, StandardCalendarSkipsTenDaysIn1582) {
  EXPECT_EQ(describe_period("1582-10-04"), "1582-10-04T00:00:00/1582-10-15T00:00:00");
  EXPECT_THAT(describe_period("1582-10-10"), HasSubstr("does not exist"));
  EXPECT_EQ(describe_period("1500-02-29"), "1500-02-29T00:00:00/1500-03-01T00:00:00");
  EXPECT_THAT(describe_period("1900-02-29"), HasSubstr("does not exist"));
}

TEST(CalendarTest, ParsesCalendarAliasesInAnyLetterCase) {
  EXPECT_EQ(parse_calendar(" Gregorian").value(), Calendar::standard);
  EXPECT_EQ(get_calendar_name(parse_calendar("365_DAY").value()), "noleap");
  EXPECT_THAT(parse_calendar("lunar").error().message,
              AllOf(HasSubstr("lunar"), HasSubstr("360_day")));
}

TEST(CalendarTest, PartialDateCoversItsWholePeriod) {
  EXPECT_EQ(describe_period("2020"), "2020-01-01T00:00:00/2021-01-01T00:00:00");
  EXPECT_EQ(describe_period("2020-12"), "2020-12-01T00:00:00/2021-01-01T00:00:00");
  EXPECT_EQ(describe_period("Feb 2020"), "2020-02-01T00:00:00/2020-03-01T00:00:00");
  EXPECT_EQ(describe_period("2020-02-29T06"), "2020-02-29T06:00:00/2020-02-29T07:00:00");
  EXPECT_EQ(describe_period("2020-02-29 6:30"), "2020-02-29T06:30:00/2020-02-29T06:31:00");
  EXPECT_EQ(describe_period("2020-02-29T06:30:01.25"),
            "2020-02-29T06:30:01.25/2020-02-29T06:30:01.26");
}

TEST(CalendarTest, AcceptsCommonDateSpellings) {
  for (const char* text : {"2020-1-5", " 2020/01/05\r\n", "2020.01.05", "20200105", "5 Jan 2020",
                           "January 5, 2020", "05-JAN-2020", "2020-Jan-05", "2020-01-05Z"}) {
    EXPECT_EQ(describe_period(text), "2020-01-05T00:00:00/2020-01-06T00:00:00") << text;
  }
  for (const char* text :
       {"2020-01-05t12:00:00z", "20200105T120000Z", "20200105120000", "2020-01-05 12:00:00 UTC",
        "2020-01-05_12:00:00", "2020-01-05T17:30:00+05:30", "2020-01-05 06:00:00 -0600"}) {
    EXPECT_EQ(describe_period(text), "2020-01-05T12:00:00/2020-01-05T12:00:01") << text;
  }
}

TEST(CalendarTest, RejectsAmbiguousAndMalformedDates) {
  for (const char* text : {"01/05/2020", "1.5.2020", "01/05/20"}) {
    EXPECT_THAT(describe_period(text), HasSubstr("ambiguous")) << text;
  }
  for (const char* text : {"", "yesterday", "2020-", "202001", "2020-01-05T25", "2020-01-05 12:61",
                           "2020-01-05 noon", "2020-01-05-06", "Jan 5", "99999999999999999999"}) {
    EXPECT_THAT(describe_period(text), HasSubstr("cannot parse")) << text;
  }
}

TEST(CalendarTest, RejectionOfAMissingDateNamesDateAndCalendar) {
  EXPECT_THAT(describe_period("2050-12-31", Calendar::day_360),
              AllOf(HasSubstr("2050-12-31"), HasSubstr("360_day")));
  EXPECT_EQ(describe_period("2050-02-30", Calendar::day_360),
            "2050-02-30T00:00:00/2050-03-01T00:00:00");
  EXPECT_THAT(describe_period("2020-13"), HasSubstr("does not exist"));
  EXPECT_THAT(describe_period("2020-01-00"), HasSubstr("does not exist"));
}

TEST(CalendarTest, DecodesTimeUnitsAsArchivesSpellThem) {
  constexpr Calendar kStandard = Calendar::standard;
  EXPECT_EQ(decode_time(kStandard, "days since 1800-01-01 00:00:0.0", 67204),
            "1984-01-01T00:00:00");
  EXPECT_EQ(decode_time(kStandard, "Days since 1985-01-01 00:00:00+00:00", 0.5),
            "1985-01-01T12:00:00");
  EXPECT_EQ(decode_time(kStandard, "hours since 1-1-1 00:00:0.0", 17067072), "1948-01-01T00:00:00");
  EXPECT_EQ(decode_time(kStandard, "s since 1992-10-8 15:15:42.5 -6:00", 0),
            "1992-10-08T21:15:42.5");
  EXPECT_EQ(decode_time(kStandard, "seconds since 1970-01-01 00:00:00 0:00", -1),
            "1969-12-31T23:59:59");
  EXPECT_EQ(decode_time(Calendar::noleap, "days since 0000-1-1", 730'000), "2000-01-01T00:00:00");
  EXPECT_EQ(decode_time(Calendar::day_360, "months since 1960-01-01", 12.5), "1961-01-16T00:00:00");
  EXPECT_THAT(decode_time(kStandard, "months since 1960-01-01", 1), HasSubstr("fixed length"));
  EXPECT_THAT(decode_time(kStandard, "days", 1), HasSubstr("UNIT since DATE"));
}

TEST(CalendarTest, RoundsTimeCoordinatesWithinTheirStoredPrecision) {
  const double stored_value = static_cast<float>(18262 + 1.0 / 24);
  EXPECT_EQ(decode_time(Calendar::standard, "days since 1970-1-1", stored_value, 0x1p-24),
            "2020-01-01T01:00:00");
  EXPECT_EQ(decode_time(Calendar::standard, "days since 1970-1-1", stored_value),
            "2020-01-01T01:00:00");
  // No float32 has the first value, and the second is a whole second.
  EXPECT_EQ(decode_time(Calendar::standard, "days since 1970-1-1", 18262 + 3543.5 / 86400),
            "2020-01-01T00:59:03.5");
  EXPECT_EQ(decode_time(Calendar::noleap, "days since 0000-1-1", 730'000.0625),
            "2000-01-01T01:30:00");
}

}  // namespace
}  // namespace nearcut
