#pragma once

#include "common/store/s3_client.hpp"
#include "common/store/store.hpp"

namespace tp {

struct S3Entry {
  StoreEntry entry;  // Its name is what follows the prefix, which may be nothing.
  std::string etag;  // Empty if the server gives none.
  size_t page = 0;   // Entries of one page came in one answer.
};

// The files and folders whose keys start with `start`, and have no '/' after it.
Result<std::vector<S3Entry>> list_prefix(S3Client& client, const std::string& start);

}  // namespace tp
