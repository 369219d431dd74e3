// The idle connections of all a process's buckets. Each takes a few descriptors, and a reader may open any
// number of stores, so they share one limit. Thread-safe.
#pragma once

#include "common/store/s3_connection.hpp"

namespace tp {

// One that was made for this very object, or null.
std::unique_ptr<S3Connection> take_idle_connection(const S3Location& location);
// It may close the one that has been idle longest.
void keep_idle_connection(const S3Location& location, std::unique_ptr<S3Connection> connection);

}  // namespace tp
