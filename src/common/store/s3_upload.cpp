#include "common/store/s3_upload.hpp"

#include <pugixml.hpp>
#include <sstream>

#include "common/store/contents_check.hpp"
#include "common/store/s3_checksums.hpp"

namespace tp {
namespace {

// Empty unless the answer is such a success. An error can follow a 200.
std::string result_in(const S3Response& response, const char* result, const char* part) {
  pugi::xml_document document;
  if (response.status != 200 || !document.load_buffer(response.body.data(), response.body.size())) return "";
  return document.child(result).child_value(part);
}

}  // namespace

Result<> S3Upload::begin() {
  const Buffers nothing;
  const S3Request request{"POST", target_ + "?uploads=", {"x-amz-checksum-algorithm: CRC32"}, &nothing};
  const auto has_id = [this](const S3Response& response) {
    id_ = percent_encode(result_in(response, "InitiateMultipartUploadResult", "UploadId"));
    return !id_.empty();
  };
  return client_->send(request, has_id).map([](const S3Response& /*begun*/) {});
}

Result<> S3Upload::send(const Buffers& start) {
  if (Result<> begun = id_.empty() ? begin() : Result<>(); !begun) return begun;
  const std::span<const Buffer> rest = pieces_from(start, size());
  const Buffers part(rest.begin(), rest.end());
  const std::string crc = crc32_text(part);
  if (!ContentsCheck::passes(start, size())) return fail(Code::kUnavailable, "it has changed in memory");
  const S3Request request{"PUT",
                          fmt::format("{}?partNumber={}&uploadId={}", target_, parts_.size() + 1, id_),
                          {"x-amz-checksum-crc32: " + crc},
                          &part};
  const Result<S3Response> response = client_->send(request, is_stored);
  if (!response) return fail(response.error());
  if (response->crc32 != crc) return fail(Code::kInvalid, "the server does not verify the CRC of a part");
  parts_.emplace_back(response->etag, crc);
  note_sent(start);
  return {};
}

Result<std::string> S3Upload::complete(const Buffers& contents) {
  if (const Result<> sent = send(contents); !sent) return fail(sent.error());
  pugi::xml_document document;
  pugi::xml_node list = document.append_child("CompleteMultipartUpload");
  for (size_t i = 0; i < parts_.size(); ++i) {
    pugi::xml_node part = list.append_child("Part");
    part.append_child("PartNumber").text() = i + 1;
    part.append_child("ETag").text() = parts_[i].first.c_str();
    part.append_child("ChecksumCRC32").text() = parts_[i].second.c_str();
  }
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  const Buffers body{Buffer(text.str())};
  std::string etag;
  const auto has_etag = [&](const S3Response& response) {
    etag = result_in(response, "CompleteMultipartUploadResult", "ETag");
    return !etag.empty();
  };
  return client_->send({"POST", target_ + "?uploadId=" + id_, {}, &body}, has_etag)
      .map([&](const S3Response& /*completed*/) {
        id_.clear();
        return etag;
      });
}

Result<> S3Upload::discard() {
  if (id_.empty()) return {};
  const auto is_gone = [](const S3Response& response) {
    return is_removed(response) || error_code_of(response) == "NoSuchUpload";
  };
  return client_->send({"DELETE", target_ + "?uploadId=" + id_}, is_gone)
      .map([this](const S3Response& /*gone*/) { id_.clear(); });
}

}  // namespace tp
