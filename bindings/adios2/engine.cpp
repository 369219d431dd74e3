#include "engine.hpp"

namespace tp::adios {
namespace {
thread_local const Engine* last_asked = nullptr;
thread_local bool is_probing = false;
}  // namespace

Engine::Engine(adios2::IO io, adios2::Mode mode)
    : PluginEngineInterface(io, "tidepool", mode),
      settings_(io.Parameters()),
      is_column_major_(is_column_major(io)) {}

size_t Engine::CurrentStep() const {
  last_asked = this;
  return is_probing ? 0 : current_step();
}

// An IO may have several files open. Ours is the one whose calls arrive here.
adios2::Engine Engine::handle() const {
  for (const adios2::Engine& engine : engines_of(m_IO)) {
    if (engine.Type() != "Plugin") continue;
    last_asked = nullptr;
    is_probing = true;
    engine.CurrentStep();
    is_probing = false;
    if (last_asked == this) return engine;
  }
  refuse("the engine is not among those of IO {}", quoted_text(m_IO.Name()));
}

Opening Engine::opening() const {
  Opening opened = opening_of(handle());
  opened.place = (folder_ / opened.path / "").lexically_normal();
  return opened;
}

Window Engine::memory_of(const adios2::core::Selection& selection, const Dims& count,
                         const std::string& variable) const {
  if (!selection.HasMemorySelection()) return Window::whole(count);
  Window memory{reordered(selection.GetMemoryCount()), reordered(selection.GetMemoryStart())};
  memory.require_room(count, "memory selection", variable);
  return memory;
}

}  // namespace tp::adios

using adios2::plugin::PluginEngineInterface;

extern "C" TIDEPOOL_API PluginEngineInterface* EngineCreate(adios2::IO io, const std::string& /*plugin*/,
                                                            adios2::Mode mode) {
  const bool writes = mode == adios2::Mode::Write || mode == adios2::Mode::Append;
  return (writes ? tp::adios::make_writer(io, mode) : tp::adios::make_reader(io)).release();
}

extern "C" TIDEPOOL_API void EngineDestroy(PluginEngineInterface* engine) { delete engine; }
