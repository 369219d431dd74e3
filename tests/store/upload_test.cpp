// The start of a file is sent ahead, and the file is right whatever becomes of that.
#include "common/store/upload.hpp"

#include "common/store/s3_checksums.hpp"
#include "common/store/s3_store.hpp"
#include "store/fixtures.hpp"
#include "store/scripted_server.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kKey = "run/a.pack";

class Uploads : public testing::Test {
 protected:
  Result<> send_ahead(size_t pieces) {
    return store->send_ahead(kKey, Buffers(file.begin(), file.begin() + static_cast<ptrdiff_t>(pieces)),
                             upload);
  }
  Result<> put() {
    const Upload::Offer offer(upload.get());
    return store->put(kKey, file);
  }

  std::unique_ptr<Store> store;
  std::unique_ptr<Upload> upload;
  Buffers file{Buffer(std::string(5 << 20, 'a')), Buffer(std::string(8192, 'b')), Buffer(std::string("end"))};
};

class FolderUploads : public Uploads {
 protected:
  FolderUploads() { store = must(open_store(scratch.path)); }
  [[nodiscard]] fs::path only_file() const { return *fs::directory_iterator(scratch / "run"); }

  ScratchFolder scratch;
};

TEST_F(FolderUploads, BecomeTheFileAndAreHiddenUntilThen) {
  must(send_ahead(1));
  must(send_ahead(2));
  EXPECT_THAT(names_in(*store, "run"), IsEmpty());
  fs::create_hard_link(only_file(), scratch / "sent");
  must(put());
  must(upload->discard());
  EXPECT_TRUE(fs::equivalent(scratch / "sent", scratch / kKey));
  EXPECT_TRUE(text_at(*store, kKey) == join(file).text());
  EXPECT_EQ(must(store->list("run")).size(), 1);
  EXPECT_TRUE(must(store->confirm(kKey)));
}

TEST_F(FolderUploads, OneThatWasClearedAwayIsNotMissed) {
  must(send_ahead(1));
  fs::remove(only_file());
  must(put());
  EXPECT_TRUE(text_at(*store, kKey) == join(file).text());
}

TEST_F(FolderUploads, OneOfOtherBytesIsNotUsed) {
  must(send_ahead(1));
  const Buffer sent = std::exchange(file.front(), Buffer(std::string(5 << 20, 'c')));
  must(put());
  must(upload->discard());
  EXPECT_TRUE(text_at(*store, kKey) == join(file).text());
  EXPECT_EQ(must(store->list("run")).size(), 1);
}

TEST_F(FolderUploads, OneThatIsDiscardedLeavesNothing) {
  must(send_ahead(1));
  must(upload->discard());
  EXPECT_FALSE(fs::exists(scratch / "run"));
}

class BucketUploads : public Uploads {
 protected:
  BucketUploads() {
    ::setenv("no_proxy", "127.0.0.1", 1);
    store = make_s3_store({.bucket = "bucket", .endpoints = {server.endpoint()}});
  }

  HttpReply answer(const HttpRequest& request) const {
    if (request.has("?uploads="))
      return {.body =
                  "<InitiateMultipartUploadResult><UploadId>i/d</UploadId></InitiateMultipartUploadResult>"};
    if (request.has("POST ")) return completion;
    if (request.has("DELETE ")) return {.status = 204};
    const std::string crc = verifies ? crc32_text(text(request.body)) : "";
    return {.headers = "ETag: \"1\"\r\nx-amz-checksum-crc32: " + crc + "\r\n"};
  }
  // Each request's method and query, and the size of a PUT.
  [[nodiscard]] std::vector<std::string> requests() const {
    std::vector<std::string> lines;
    for (const HttpRequest& request : server.requests()) {
      std::string line = request.head.substr(0, request.head.find(" HTTP"));
      line.erase(line.find('/'), fmt::format("/bucket/{}", kKey).size());
      lines.push_back(request.has("PUT ") ? fmt::format("{} {}", line, request.body.size()) : line);
    }
    return lines;
  }

  std::atomic<bool> verifies = true;
  HttpReply completion{.body =
                           "<CompleteMultipartUploadResult><ETag>e-2</ETag></CompleteMultipartUploadResult>"};
  ScriptedServer server{[this](const HttpRequest& request, size_t /*number*/) { return answer(request); }};
};

TEST_F(BucketUploads, SendEachByteOnce) {
  must(send_ahead(1));
  must(put());
  must(upload->discard());
  EXPECT_THAT(requests(), ElementsAre("POST ?uploads=", "PUT ?partNumber=1&uploadId=i%2Fd 5242880",
                                      "PUT ?partNumber=2&uploadId=i%2Fd 8195", "POST ?uploadId=i%2Fd"));
}

TEST_F(BucketUploads, APartWhoseCrcIsNotRepeatedFails) {
  verifies = false;
  EXPECT_FALSE(send_ahead(1));
  must(upload->discard());
  EXPECT_EQ(requests().back(), "DELETE ?uploadId=i%2Fd");
}

TEST_F(BucketUploads, AnErrorAfterA200IsNoCompletion) {
  completion.body = "<Error><Code>InternalError</Code></Error>";
  must(send_ahead(1));
  must(put());
  EXPECT_EQ(requests().back(), "PUT  5251075");
}

}  // namespace
}  // namespace tp
