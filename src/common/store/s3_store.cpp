#include "common/store/s3_store.hpp"

#include <atomic>
#include <optional>

#include "common/store/abandonment.hpp"
#include "common/store/contents_check.hpp"
#include "common/store/keys.hpp"
#include "common/store/s3_checksums.hpp"
#include "common/store/s3_client.hpp"
#include "common/store/s3_listing.hpp"
#include "common/store/s3_upload.hpp"
#include "common/store/s3_witness.hpp"
#include "common/store/store_root.hpp"

namespace tp {
namespace {

constexpr size_t kLeastCrcBytes = size_t{64} << 10;  // Under it, MD5 costs less than the request does.

bool refuses_a_header(const S3Response& response) {
  return response.status == 501 || (response.status == 400 && error_code_of(response).starts_with("Invalid"));
}

// Of the last byte to ask for. No range is empty.
uint64_t last_of(uint64_t offset, uint64_t size) {
  return size > INT64_MAX - offset ? INT64_MAX : offset + std::max<uint64_t>(size, 1) - 1;
}

std::string range_header(uint64_t offset, uint64_t last) {
  return fmt::format("Range: bytes={}-{}", offset, last == INT64_MAX ? "" : std::to_string(last));
}

// True if the body is the bytes from `offset` to `last`, or to the object's end if that comes first.
bool is_range(const S3Response& response, uint64_t offset, uint64_t last) {
  const uint64_t end = offset + response.body.size();
  const std::string range = fmt::format("bytes {}-{}/", offset, end - 1);
  return end == last + 1 ? response.content_range.starts_with(range)
                         : response.content_range == range + std::to_string(end);
}

bool settles_read(const S3Response& response, uint64_t offset, uint64_t last) {
  if (response.status == 416) return error_code_of(response) == "InvalidRange";
  if (response.status == 206) return is_range(response, offset, last);
  return response.status == 200 ? !response.etag.empty() : is_no_such_key(response);
}

Buffer part_of(const Buffer& bytes, uint64_t offset, uint64_t size) {
  const size_t start = std::min(offset, bytes.size());
  return bytes.slice(start, std::min(size, bytes.size() - start));
}

class S3Store final : public Store {
 public:
  explicit S3Store(S3Location location) : shared_client_(std::make_shared<S3Client>(std::move(location))) {}

  Result<> put(const std::string& key, const Buffers& contents) override {
    return write("write", key, contents, &S3Store::put_checked).map([](bool) {});
  }

  Result<> send_ahead(const std::string& key, const Buffers& start,
                      std::unique_ptr<Upload>& upload) override {
    if (auto valid = check_key(key); !valid) return valid;
    if (crc_ == Crc::kUnsupported) return Store::send_ahead(key, start, upload);
    if (total_size(start) < (upload ? upload->size() : 0) + kLeastUploadBytes)
      return fail(Code::kInvalid, "a part of {} would be too small", url_of(key));
    if (!upload) upload = std::make_unique<S3Upload>(shared_client_, key);
    auto* own = dynamic_cast<S3Upload*>(upload.get());
    if (own == nullptr || !own->goes_to(client_) || !own->is_start_of(key, start))
      return fail(Code::kInvalid, "the upload is not of {}", url_of(key));
    return own->send(start).map_error([&](const Error& why) { return failure("write", key, why).value(); });
  }

  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return write("create", key, contents, &S3Store::create_checked);
  }

  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    offset = std::min<uint64_t>(offset, INT64_MAX - 1);
    const uint64_t last = last_of(offset, size);
    const bool is_ranged = offset != 0 || last != INT64_MAX;
    S3Request request;
    if (is_ranged) request.headers.push_back(range_header(offset, last));
    const auto response = send("read", key, std::move(request), [&](const S3Response& answer) {
      return (is_ranged || answer.status != 416) && settles_read(answer, offset, last);
    });
    if (!response) return fail(response.error());
    if (response->status == 200 || response->status == 206) {
      if (const Result<> shown = witness_.note_read(key, *response); !shown)
        return failure("read", key, shown.error());
    }
    if (response->status == 200) return part_of(response->body, offset, size);
    if (response->status == 206) return part_of(response->body, 0, size);
    if (response->status == 416) return Buffer();  // The range starts past the end.
    return fail(Code::kNotFound, "{} does not exist", url_of(key));
  }

  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    if (auto valid = check_folder(folder); !valid) return fail(valid.error());
    Result<std::vector<S3Entry>> listed = list_prefix(client_, folder.empty() ? "" : folder + '/');
    if (!listed) return failure("list", folder, listed.error());
    std::vector<StoreEntry> entries;
    entries.reserve(listed->size());
    for (S3Entry& one : *listed) {
      // Some tools mark a folder with an object named like the prefix itself.
      if (!one.entry.name.empty()) entries.push_back(std::move(one.entry));
    }
    tidy_listing(entries);
    return entries;
  }

  Result<> remove(const std::string& key) override {
    witness_.await_name(key);
    return send("remove", key, {.method = "DELETE"}, is_removed).map([](const S3Response&) {});
  }

  // An object is durable before it is visible.
  Result<> sync(const std::string& folder) override { return check_folder(folder); }

  Result<bool> confirm(const std::string& key) override {
    if (auto valid = check_key(key); !valid) return fail(valid.error());
    const Result<bool> shown = witness_.confirm(key);
    return shown ? shown : failure("confirm", key, shown.error());
  }

  Result<std::optional<int64_t>> server_unix_ms() override { return time_with_marker(&S3Response::date); }
  Result<std::optional<int64_t>> marker_unix_ms() override {
    return time_with_marker(&S3Response::last_modified);
  }

 private:
  enum class Crc : uint8_t { kUntried, kVerified, kUnsupported };

  Result<std::optional<int64_t>> time_with_marker(std::string S3Response::*header) {
    const auto settles = [](const S3Response& answer) { return settles_read(answer, 0, INT64_MAX); };
    return send("read", kStoreMarker, {}, settles).map([header](const S3Response& response) {
      const int64_t seconds = curl_getdate((response.*header).c_str(), nullptr);
      return seconds < 0 ? std::nullopt : std::optional(seconds * 1000);
    });
  }

  [[nodiscard]] std::string url_of(const std::string& key) const {
    return fmt::format("{}{}/{}{}", kS3Scheme, client_.location().bucket, client_.location().prefix, key);
  }

  // True if the server has stored it.
  Result<bool> write(std::string_view action, const std::string& key, const Buffers& contents,
                     Result<S3Response> (S3Store::*send_it)(const std::string&, const Buffers&)) {
    if (auto valid = check_key(key); !valid) return fail(valid.error());
    Witness::Check check = witness_.begin_write(key, total_size(contents));
    const Result<S3Response> response = (this->*send_it)(key, contents);
    if (!response) return fail(response.error());
    const Result<> shown = check.end_write(is_stored(*response) ? response->etag : "");
    if (!shown) return failure(action, key, shown.error());
    if (is_stored(*response) && client_.location().uses_witnesses)
      witness_.see_to_name(key, [=, this] { std::ignore = (this->*send_it)(key, contents); });
    return is_stored(*response);
  }

  // Always with MD5: a file that has been created unchecked cannot be written again.
  Result<S3Response> create_checked(const std::string& key, const Buffers& contents) {
    const auto settles = [](const S3Response& response) {
      return response.status == 412 || is_stored(response);
    };
    return send_with_md5("create", key, {.method = "PUT", .headers = {"If-None-Match: *"}, .body = &contents},
                         settles);
  }

  // A server that has verified a CRC repeats it in its answer. Until one has, MD5 goes with it.
  Result<S3Response> put_checked(const std::string& key, const Buffers& contents) {
    if (auto* upload = Upload::take_offered<S3Upload>(key, contents);
        upload != nullptr && upload->goes_to(client_)) {
      const Result<std::string> etag = upload->complete(contents);
      if (etag) return S3Response{.status = 200, .etag = *etag};
      if (Abandonment::has_come()) return failure("write", key, etag.error());
    }
    if (const Crc known = crc_; known != Crc::kUnsupported && total_size(contents) >= kLeastCrcBytes) {
      const std::string crc = crc32_text(contents);
      const S3Request request{
          .method = "PUT", .headers = {"x-amz-checksum-crc32: " + crc}, .body = &contents};
      const auto settles = [](const S3Response& answer) {
        return is_stored(answer) || refuses_a_header(answer);
      };
      const Result<S3Response> response = known == Crc::kVerified
                                              ? send("write", key, request, settles)
                                              : send_with_md5("write", key, request, settles);
      if (!response) return fail(response.error());
      const bool is_verified = is_stored(*response) && response->crc32 == crc;
      if (!is_verified || known == Crc::kUntried) crc_ = is_verified ? Crc::kVerified : Crc::kUnsupported;
      if (is_verified || (is_stored(*response) && known == Crc::kUntried)) return response;
    }
    return send_with_md5("write", key, {.method = "PUT", .body = &contents}, is_stored);
  }

  Result<S3Response> send(std::string_view action, const std::string& key, S3Request request,
                          const std::function<bool(const S3Response&)>& settles) {
    if (request.body != nullptr && !ContentsCheck::passes(*request.body))
      return fail(Code::kUnavailable, "cannot {} {}: it has changed in memory", action, key);
    if (auto valid = check_key(key); !valid) return fail(valid.error());
    request.target = client_.target_of(key);
    auto response = client_.send(request, settles);
    if (!response) return failure(action, key, response.error());
    return response;
  }

  Result<S3Response> send_with_md5(std::string_view action, const std::string& key, S3Request request,
                                   const std::function<bool(const S3Response&)>& settles) {
    const Result<std::string> md5 = md5_text(*request.body);
    if (!md5) return failure(action, key, md5.error());
    request.headers.push_back("Content-MD5: " + *md5);
    return send(action, key, std::move(request), settles);
  }

  [[nodiscard]] tl::unexpected<Error> failure(std::string_view action, const std::string& key,
                                              const Error& cause) const {
    return fail(cause.code, "cannot {} {}: {}", action, url_of(key), cause.message);
  }

  std::shared_ptr<S3Client> shared_client_;  // With uploads.
  S3Client& client_ = *shared_client_;
  std::atomic<Crc> crc_ = Crc::kUntried;
  Witness witness_{client_};  // Its threads may write, so it goes first.
};

}  // namespace

std::unique_ptr<Store> make_s3_store(S3Location location) {
  return std::make_unique<S3Store>(std::move(location));
}

}  // namespace tp
