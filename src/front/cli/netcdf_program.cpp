#include "front/cli/netcdf_program.hpp"

#include <unistd.h>

#include <cstring>
#include <fstream>

#include "common/base/spawn.hpp"

namespace tp::cli {

Result<NetcdfWriter> netcdf_writer() {
  const std::string program = std::filesystem::path(own_program()).replace_filename("tidepool-netcdf");
  std::vector<std::string> words;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  ::execv(program.c_str(), arguments.data());
  return fail(Code::kUnavailable, "--netcdf needs {}: {}", program, std::strerror(errno));
}

}  // namespace tp::cli
