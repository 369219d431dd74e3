#include "common/usage/size.hpp"

#include "format/expect.hpp"

namespace tp {
namespace {

TEST(Size, IsReadAsPeopleTypeIt) {
  const std::map<std::string, uint64_t> sizes{{"0", 0},
                                              {"0100", 100},
                                              {"7 bytes", 7},
                                              {"100MB", 100'000'000},
                                              {" 100 mb\r\n", 100'000'000},
                                              {"100\u00a0MB", 100'000'000},
                                              {"4.1G", 4'100'000'000},
                                              {".5kB", 500},
                                              {"1.5 TiB", uint64_t{3} << 39},
                                              {"2Gi", uint64_t{2} << 30},
                                              {"1EB", 1'000'000'000'000'000'000}};
  for (const auto& [typed, bytes] : sizes) EXPECT_EQ(must(parse_size(typed)), bytes) << typed;
}

TEST(Size, ThatIsUnclearIsRefusedWithTheCause) {
  const std::map<std::string, std::string> causes{{"", "begin with a number"},
                                                  {"GB", "begin with a number"},
                                                  {"1.000.000", "begin with a number"},
                                                  {"nan", "begin with a number"},
                                                  {"-1", "negative"},
                                                  {"1,5GB", "comma"},
                                                  {"1,000MB", "comma"},
                                                  {"1 000 MB", "no known unit"},
                                                  {"1e9", "no known unit"},
                                                  {"0x10", "no known unit"},
                                                  {"10%", "no known unit"},
                                                  {"10Gbit", "no known unit"},
                                                  {"1.5", "fraction"},
                                                  {"17EB", "limit"}};
  for (const auto& [typed, cause] : causes) {
    const Result<uint64_t> size = parse_size(typed);
    ASSERT_FALSE(size) << typed;
    EXPECT_THAT(size.error().message, testing::HasSubstr(cause));
  }
}

}  // namespace
}  // namespace tp
