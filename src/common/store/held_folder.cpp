#include "common/store/held_folder.hpp"

#include <fcntl.h>

#include "common/store/keys.hpp"

namespace tp {
namespace {

HeldFolder*& held_by_this_thread() {
  thread_local HeldFolder* held = nullptr;
  return held;
}

}  // namespace

HeldFolder::HeldFolder(std::string folder) : folder_(std::move(folder)), outer_(held_by_this_thread()) {
  if (outer_ == nullptr || outer_->folder_ != folder_) held_by_this_thread() = this;
}

HeldFolder::~HeldFolder() { held_by_this_thread() = outer_; }

SystemResult<Place> HeldFolder::locate(const Descriptor& root, const std::string& key) {
  HeldFolder* held = held_by_this_thread();
  if (held == nullptr || !is_within(held->folder_, key)) return Place{&root, key};
  std::optional<Descriptor>& opened = held->opened_;
  std::string path = key.substr(std::min(key.size(), held->folder_.size() + 1));
  if (opened) return Place{&*opened, std::move(path)};
  return Descriptor::open(root.number(), held->folder_, O_PATH | O_DIRECTORY).map([&](Descriptor folder) {
    return Place{&opened.emplace(std::move(folder)), std::move(path)};
  });
}

}  // namespace tp
