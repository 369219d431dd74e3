// Bytes that are damaged on their way to the store never become a file.
#include <sys/syscall.h>
#include <sys/uio.h>

#include "common/store/contents_check.hpp"
#include "common/store/s3_checksums.hpp"
#include "common/store/s3_store.hpp"
#include "store/fixtures.hpp"
#include "store/scripted_server.hpp"

namespace {

thread_local int writes_to_damage = 0;

}  // namespace

// Takes the place of the C library's in this program.
extern "C" ssize_t writev(int fd, const iovec* iovec, int count) {
  if (writes_to_damage == 0 || --writes_to_damage > 0) return ::syscall(SYS_writev, fd, iovec, count);
  auto& byte = static_cast<char*>(iovec->iov_base)[iovec->iov_len / 3];
  byte ^= 1;
  const ssize_t written = ::syscall(SYS_writev, fd, iovec, count);
  byte ^= 1;
  return written;
}

namespace tp {
namespace {

TEST(CheckedWrites, AFolderNamesNoFileThatReadsBackDamaged) {
  const ScratchFolder scratch;
  const std::unique_ptr<Store> store = must(open_store(scratch.path));
  must(store->put("run/other", {}));
  for (const int size : {5, 700'001, 9'000'001}) {
    const Buffers contents{Buffer(std::string(size, 'a')), Buffer(), Buffer(std::string("end"))};
    writes_to_damage = 1;
    EXPECT_TRUE(fails_with(store->put("run/file", contents), Code::kUnavailable, "reads back damaged"));
    writes_to_damage = 1;
    EXPECT_TRUE(fails_with(store->create("run/file", contents), Code::kUnavailable, "reads back damaged"));
    EXPECT_THAT(names_in(*store, "run"), testing::ElementsAre("other"));
    must(store->put("sound", contents));
  }
}

TEST(CheckedWrites, AFolderFindsItsOwnersChecksumsOnWhatItReadsBack) {
  const ScratchFolder scratch;
  const std::unique_ptr<Store> store = must(open_store(scratch.path));
  for (const size_t size : {size_t{100}, size_t{1} << 20, size_t{9} << 20}) {
    const Buffers pack{Buffer(std::string(size / 2, 'a')), Buffer(std::string(size / 2, 'b'))};
    const Buffer whole = join(pack);
    std::vector<StoredChunk> checksums;
    for (const auto& [from, to] : {std::pair{size_t{0}, size / 3}, {size / 3, size - 1}, {size - 1, size}})
      checksums.push_back({static_cast<uint32_t>(to - from), checksum(whole.slice(from, to - from).span())});
    const ContentsCheck check(pack, checksums);
    for (StoredChunk& chunk : checksums) {
      chunk.checksum ^= 1;
      EXPECT_FALSE(store->put("run/pack", pack));
      chunk.checksum ^= 1;
    }
    writes_to_damage = 1;
    EXPECT_FALSE(store->put("run/pack", pack));
    EXPECT_FALSE(check.has_passed());
    EXPECT_THAT(names_in(*store, "run"), testing::IsEmpty());
    must(store->put("sound", pack));
    EXPECT_TRUE(check.has_passed());
  }
}

TEST(CheckedWrites, AFolderNamesNoFileThatHasChangedInMemory) {
  const ScratchFolder scratch;
  const std::unique_ptr<Store> store = must(open_store(scratch.path));
  const Buffers pack = text("pack");
  const std::vector<StoredChunk> checksums{{4, checksum(bytes_of("back"))}};
  const ContentsCheck check(pack, checksums);
  EXPECT_FALSE(store->put("run/pack", pack));
  EXPECT_FALSE(store->put_leaving("run/pack", pack, 1));
  must(store->put("run/other", text("pack")));
  EXPECT_THAT(names_in(*store, "run"), testing::ElementsAre("other"));
}

TEST(CheckedWrites, ABucketGetsNothingThatItsOwnerFindsChanged) {
  ::setenv("no_proxy", "127.0.0.1", 1);
  const ScriptedServer server({HttpReply{}});
  const Buffers pack = text("pack");
  const std::vector<StoredChunk> checksums{{4, checksum(bytes_of("back"))}};
  const ContentsCheck check(pack, checksums);
  EXPECT_FALSE(make_s3_store({.bucket = "bucket", .endpoints = {server.endpoint()}})->put("key", pack));
  EXPECT_TRUE(server.requests().empty());
}

TEST(CheckedWrites, ChecksumsAreThoseOfTheStandards) {
  const Buffers digits{Buffer(std::string("1234")), Buffer(), Buffer(std::string("56789"))};
  EXPECT_EQ(crc32_text(digits), "y/Q5Jg==");                      // cbf43926
  EXPECT_EQ(must(md5_text(digits)), "JfnnlDI7RTiF9RgfG2JNCw==");  // 25f9e794323b453885f5181f1b624d0b
}

class CheckedUploads : public testing::Test {
 protected:
  // Which checksums each request has, when so many large files are written.
  std::vector<std::string> checksums_of(int files, std::vector<HttpReply> replies) {
    ::setenv("no_proxy", "127.0.0.1", 1);
    const ScriptedServer server(std::move(replies));
    const auto store = make_s3_store({.bucket = "bucket", .endpoints = {server.endpoint()}});
    for (int file = 0; file < files; ++file) must(store->put("key", body));
    std::vector<std::string> sent;
    for (const HttpRequest& request : server.requests()) {
      sent.push_back(fmt::format("{}{}",
                                 request.has("x-amz-checksum-crc32: " + crc32_text(body)) ? "crc" : "",
                                 request.has("Content-MD5: " + must(md5_text(body))) ? "+md5" : ""));
    }
    return sent;
  }

  const Buffers body{Buffer(std::string(100'000, 'a'))};
  const HttpReply verifies{.headers = "ETag: \"1\"\r\nx-amz-checksum-crc32: " + crc32_text(body) + "\r\n"};
  const HttpReply ignores{};
};

TEST_F(CheckedUploads, MD5IsLeftOutOnlyForAServerThatHasVerifiedACrc) {
  EXPECT_THAT(checksums_of(3, {verifies}), testing::ElementsAre("crc+md5", "crc", "crc"));
  EXPECT_THAT(checksums_of(2, {ignores}), testing::ElementsAre("crc+md5", "+md5"));
}

TEST_F(CheckedUploads, AWriteThatWasNotVerifiedAfterAllIsRepeatedWithMD5) {
  EXPECT_THAT(checksums_of(3, {verifies, ignores}), testing::ElementsAre("crc+md5", "crc", "+md5", "+md5"));
}

TEST_F(CheckedUploads, AServerThatRefusesTheCrcGetsMD5) {
  for (const HttpReply& refusal : {HttpReply{501}, {400, "<Error><Code>InvalidArgument</Code></Error>"}})
    EXPECT_THAT(checksums_of(2, {refusal, ignores}), testing::ElementsAre("crc+md5", "+md5", "+md5"));
}

TEST_F(CheckedUploads, ABodyThatArrivedDamagedIsSentAgain) {
  const HttpReply damaged{400, "<Error><Code>BadDigest</Code></Error>"};
  EXPECT_THAT(checksums_of(2, {verifies, damaged, verifies}), testing::ElementsAre("crc+md5", "crc", "crc"));
}

}  // namespace
}  // namespace tp
