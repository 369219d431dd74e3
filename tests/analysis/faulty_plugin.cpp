// A plug-in that goes wrong in the way that the field's name says: "FAULT in FUNCTION". Otherwise it reports
// what its process inherited.
#include <dlfcn.h>
#include <fcntl.h>
#include <tidepool/plugin.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>
#include <stdexcept>
#include <string>
#include <vector>

namespace {

int merges = 0;

const char* misbehave(void* state, const std::string& function, tidepool_plugin_write write = nullptr) {
  const std::string name = static_cast<const tidepool_plugin_field*>(state)->name;
  const auto wanted = [&](const std::string& fault) { return name == fault + " in " + function; };
  const std::string filler(4096, 'x');
  if (wanted("crash")) raise(SIGSEGV);
  if (wanted("die")) raise(SIGKILL);
  if (wanted("exit")) _exit(7);
  if (wanted("throw")) throw std::runtime_error("thrown by the plug-in");
  if (wanted("refuse")) return "no, thanks \xff";
  if (Dl_info own{}; dladdr(&merges, &own) != 0) {  // As `cp` of another build would.
    if (wanted("extend")) std::ofstream(own.dli_fname, std::ios::app) << filler;
    if (wanted("truncate")) std::ofstream(own.dli_fname) << filler;
  }
  while (wanted("hang")) pause();
  while (wanted("flood")) write(filler.data(), filler.size());
  while (wanted("print")) puts(filler.c_str());
  while (wanted("scribble") && ::write(3, filler.data(), filler.size()) > 0) {
  }
  for (std::vector<std::vector<char>> hoard; wanted("hoard");) hoard.emplace_back().reserve(1 << 24);
  if (wanted("garble")) write("{", 1);
  if (wanted("nest")) write((std::string(30000, '[') + std::string(30000, ']')).data(), 60000);
  if (wanted("count")) write(std::to_string(merges).data(), std::to_string(merges).size());
  if (name.starts_with("levels ") && function == "report") {
    const size_t levels = std::stoul(name.substr(name.find(' ')));
    const bool is_filled = name.ends_with("filled");
    const std::string json = std::string(levels, '[') + (is_filled ? "1" : "") + std::string(levels, ']');
    write(json.data(), json.size());
  }
  if (name.starts_with('/') && name.ends_with(" once in " + function)) {  // As a scheduler would end it.
    if (open(name.c_str(), O_CREAT | O_EXCL, 0600) >= 0) raise(SIGTERM);
  } else if (name.starts_with('/') &&
             name.find(' ') == std::string::npos) {  // Leaves its process id in that file, and hangs.
    std::ofstream(name) << getpid() << '\n';
    while (true) pause();
  }
  return nullptr;
}

const char* create(const tidepool_plugin_field* field, void** state) {
  *state = const_cast<tidepool_plugin_field*>(field);
  return misbehave(*state, "create");
}

const char* map(void* state, const tidepool_plugin_chunk* /*chunk*/) { return misbehave(state, "map"); }

const char* save(void* state, tidepool_plugin_write write) { return misbehave(state, "save", write); }

const char* merge(void* state, const void* /*saved*/, size_t /*size*/) {
  ++merges;
  return misbehave(state, "merge");
}

const char* report(void* state, tidepool_plugin_write write) {
  const std::string name = static_cast<const tidepool_plugin_field*>(state)->name;
  if (name != "healthy" && !name.starts_with('/')) return misbehave(state, "report", write);
  int descriptors = 0;
  for (int descriptor = 0; descriptor < 1024; ++descriptor)
    descriptors += fcntl(descriptor, F_GETFD) >= 0 ? 1 : 0;
  const std::string json = "{\"descriptors\": " + std::to_string(descriptors) + ", \"sees_secret\": " +
                           (secure_getenv("TEST_SECRET") != nullptr ? "true}" : "false}");
  write(json.data(), json.size());
  return nullptr;
}

}  // namespace

const tidepool_plugin tidepool_plugin_entry = {TIDEPOOL_PLUGIN_VERSION, create, map, save, merge, report};
