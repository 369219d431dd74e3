// The checksums by which an S3 server verifies a body, as their headers give them.
#pragma once

#include "common/base/buffer.hpp"
#include "common/base/result.hpp"

namespace tp {

// For x-amz-checksum-crc32, which older servers ignore or refuse.
std::string crc32_text(const Buffers& body);
// For Content-MD5, which is as old as S3 and costs twenty times as much. Fails where OpenSSL forbids MD5.
Result<std::string> md5_text(const Buffers& body);

}  // namespace tp
