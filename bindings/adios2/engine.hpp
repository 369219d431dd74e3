// What the writing and the reading engine share.
#pragma once

#include <filesystem>

#include "internals.hpp"
#include "settings.hpp"
#include "types.hpp"

namespace tp::adios {

class Engine : public adios2::plugin::PluginEngineInterface {
 public:
  Engine(adios2::IO io, adios2::Mode mode);

  size_t CurrentStep() const final;

 protected:
  [[nodiscard]] virtual size_t current_step() const = 0;
  // Known only once IO::Open has returned.
  [[nodiscard]] adios2::Engine handle() const;
  [[nodiscard]] Opening opening() const;

  [[nodiscard]] Dims reordered(Dims axes) const { return in_order(std::move(axes), is_column_major_); }

  // Where the program keeps a box of `count` cells, in C order.
  [[nodiscard]] Window memory_of(const adios2::core::Selection& selection, const Dims& count,
                                 const std::string& variable) const;

  const Settings settings_;
  const bool is_column_major_;

 private:
  const std::filesystem::path folder_ = std::filesystem::current_path();
};

std::unique_ptr<Engine> make_writer(adios2::IO io, adios2::Mode mode);
std::unique_ptr<Engine> make_reader(adios2::IO io);

}  // namespace tp::adios
