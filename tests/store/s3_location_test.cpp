#include "common/store/s3_location.hpp"

#include <map>

#include "format/expect.hpp"

namespace tp {
namespace {

using testing::ElementsAre;

Result<S3Location> parse(std::string_view text, std::map<std::string, std::string> variables = {}) {
  return parse_s3_location(text, [&](const char* name) { return variables[name]; });
}

TEST(S3Location, ReadsEveryPart) {
  const S3Location location =
      must(parse("s3://data/runs/2027/?endpoint=http://a:9000/, https://[::1]&region=north&timeout=2.5",
                 {{"AWS_REGION", "south"}, {"AWS_ENDPOINT_URL", "http://c"}}));
  EXPECT_EQ(location.bucket, "data");
  EXPECT_EQ(location.prefix, "runs/2027/");
  EXPECT_THAT(location.endpoints, ElementsAre("http://a:9000", "https://[::1]"));
  EXPECT_EQ(location.region, "north");
  EXPECT_EQ(location.silence_limit.count(), 2500);
}

TEST(S3Location, DefaultsComeFromTheEnvironment) {
  EXPECT_THAT(must(parse("s3://data", {{"AWS_ENDPOINT_URL", "http://c"}})).endpoints,
              ElementsAre("http://c"));
  const S3Location amazon = must(parse("s3://data/", {{"AWS_DEFAULT_REGION", "eu-north-1"}}));
  EXPECT_THAT(amazon.endpoints, ElementsAre("https://s3.eu-north-1.amazonaws.com"));
  EXPECT_EQ(amazon.prefix, "");
}

TEST(S3Location, NamesWhatIsWrong) {
  for (const auto& [text, words] :
       std::map<std::string, std::string>{{"s3://", "bucket"},
                                          {"s3://../x", "bucket"},
                                          {"s3://minio:9000/data", "bucket"},
                                          {"s3://:data", "bucket"},
                                          {"s3://one:two:data", "bucket"},
                                          {"s3://data/../other", "inside the store"},
                                          {"s3://data?endpoint=host:9000", "http://HOST:PORT"},
                                          {"s3://data?endpoint=http://", "http://HOST:PORT"},
                                          {"s3://data?endpoint=http://me:password@host", "AWS_*"},
                                          {"s3://data?endpiont=http://host", "\"endpiont\""},
                                          {"s3://data?region=a/b", "region"},
                                          {"s3://data?timeout=nan", "seconds"},
                                          {"s3://data?timeout=5s", "seconds"}}) {
    EXPECT_TRUE(fails_with(parse(text), Code::kInvalid, words)) << text;
  }
  EXPECT_TRUE(fails_with(parse("s3://data", {{"AWS_ACCESS_KEY_ID", "id"}}), Code::kInvalid, "both"));
  EXPECT_TRUE(fails_with(parse("s3://data", {{"AWS_SESSION_TOKEN", "a\r"}}), Code::kInvalid, "line break"));
}

}  // namespace
}  // namespace tp
