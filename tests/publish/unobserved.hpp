#pragma once

#include "fake/disk.hpp"
#include "fake/files.hpp"

namespace tp::testing {

struct Unobserved : sim::FileObserver, sim::DiskObserver {
  explicit Unobserved(sim::Files& files) { files.observers.push_back(this); }
  void on_visible(const std::string& /*key*/, const Buffer& /*bytes*/) override {}
  void on_durable(const std::string& /*key*/, const Buffer& /*bytes*/) override {}
  void on_removed(const std::string& /*key*/) override {}
  sim::Label on_write(const sim::Site& /*site*/, const Buffer& /*entry*/) override { return 0; }
};

}  // namespace tp::testing
