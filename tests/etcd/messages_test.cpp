#include "helper/etcd/messages.hpp"

#include <gmock/gmock.h>

namespace tp::etcd {
namespace {

Error error_of(const std::string& text) {
  const Result<Reply> reply = Messages("/").parse(text);
  EXPECT_FALSE(reply) << text;
  return reply ? Error() : reply.error();
}

// As etcd 3.4 and 3.5 write an error, as 3.6 does, and as 3.6 does in a stream.
std::vector<std::string> forms_of(int code, std::string_view message) {
  const std::string fields = fmt::format(R"("code":{},"message":"{}")", code, message);
  return {fmt::format(R"({{"error":"{}",{}}})", message, fields), '{' + fields + '}',
          R"({"error":{)" + fields + "}}"};
}

TEST(EtcdMessages, ErrorsMeanTheSameInEveryVersion) {
  for (const std::string& text : forms_of(3, "etcdserver: request is too large")) {
    EXPECT_EQ(error_of(text).code, Code::kInvalid) << text;
    EXPECT_EQ(error_of(text).message, "etcdserver: request is too large");
  }
  for (const std::string& text : forms_of(14, "etcdserver: no leader")) {
    EXPECT_FALSE(error_of(text).permanent()) << text;
    EXPECT_EQ(error_of(text).message, "etcdserver: no leader");
  }
  for (const std::string& text : forms_of(9, "etcdserver: authentication is not enabled"))
    EXPECT_TRUE(needs_no_token(error_of(text))) << text;
  for (const std::string& text : forms_of(3, "etcdserver: revision of auth store is old"))
    EXPECT_TRUE(needs_new_token(error_of(text))) << text;
  for (const std::string& text : forms_of(7, "etcdserver: permission denied"))
    EXPECT_FALSE(needs_new_token(error_of(text))) << text;
}

TEST(EtcdMessages, AWatchThatEndsIsAnErrorOnlyIfItWasRefused) {
  const std::string ended = R"({"result":{"header":{"revision":"2"},"canceled":true,)";
  EXPECT_TRUE(needs_new_token(error_of(
      ended +
      R"("cancel_reason":"rpc error: code = Unauthenticated desc = etcdserver: invalid auth token"}})")));
  EXPECT_EQ(Messages("/").parse(ended + R"("compact_revision":"2"}})").value().compacted, 2);
}

}  // namespace
}  // namespace tp::etcd
