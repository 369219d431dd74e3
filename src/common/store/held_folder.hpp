// A path can come to name another folder between a look and the act that rests on it. An open folder cannot.
#pragma once

#include "common/store/posix_folder.hpp"

namespace tp {

// A path, and the open folder that it starts from. "" is that folder itself.
struct Place {
  const Descriptor* base = nullptr;
  std::string path;
};

// While it lasts, this thread's calls to a folder store reach the keys in `folder` through one descriptor,
// which the first of them opens. They follow the folder if it is renamed, and never make it anew. It goes by
// the thread so that it holds through every store that stands in front of the folder store.
class HeldFolder {
 public:
  explicit HeldFolder(std::string folder);
  ~HeldFolder();
  HeldFolder(const HeldFolder&) = delete;
  HeldFolder& operator=(const HeldFolder&) = delete;

  // Where this thread finds a key of the store at `root`. It fails if the held folder cannot be opened.
  static SystemResult<Place> locate(const Descriptor& root, const std::string& key);

 private:
  std::string folder_;
  std::optional<Descriptor> opened_;
  HeldFolder* outer_;
};

}  // namespace tp
