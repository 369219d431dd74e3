// An Upload to a bucket, as an S3 multipart upload. The server must show that it has verified each part's
// CRC.
#pragma once

#include "common/store/s3_client.hpp"
#include "common/store/upload.hpp"

namespace tp {

class S3Upload final : public Upload {
 public:
  S3Upload(std::shared_ptr<S3Client> client, const std::string& key)
      : Upload(key), client_(std::move(client)), target_(client_->target_of(key)) {}

  [[nodiscard]] bool goes_to(const S3Client& client) const { return client_.get() == &client; }
  // What `start` has beyond size() becomes the next part.
  Result<> send(const Buffers& start);
  // Sends the rest, and makes the object visible. Gives its ETag.
  Result<std::string> complete(const Buffers& contents);
  Result<> discard() override;

 private:
  Result<> begin();

  std::shared_ptr<S3Client> client_;
  std::string target_;
  std::string id_;  // As in a URL. Empty before the upload has begun, and once it has ended.
  std::vector<std::pair<std::string, std::string>> parts_;  // The ETag and the CRC of each.
};

}  // namespace tp
