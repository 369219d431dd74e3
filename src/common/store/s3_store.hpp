// A store under a prefix of an S3 bucket. The server must honour If-None-Match, and list what it has written.
#pragma once

#include "common/store/s3_location.hpp"
#include "common/store/store.hpp"

namespace tp {

std::unique_ptr<Store> make_s3_store(S3Location location);

}  // namespace tp
