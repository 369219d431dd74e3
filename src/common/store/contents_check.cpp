#include "common/store/contents_check.hpp"

namespace tp {
namespace {

thread_local const ContentsCheck* check_of_thread = nullptr;

}  // namespace

ContentsCheck::ContentsCheck(const Buffers& contents, std::function<bool()> is_intact)
    : contents_(contents), is_intact_(std::move(is_intact)) {
  check_of_thread = this;
}

ContentsCheck::~ContentsCheck() { check_of_thread = nullptr; }

bool ContentsCheck::passes(const Buffers& contents) {
  return check_of_thread == nullptr || &check_of_thread->contents_ != &contents ||
         check_of_thread->is_intact_();
}

}  // namespace tp
