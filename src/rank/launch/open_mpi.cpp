#include "rank/launch/open_mpi.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>
#include <sstream>

namespace tp {
namespace {

constexpr const char* kUsersList = "OMPI_MCA_mca_base_env_list";
// It has the -x lines of a tune file. Unlike the other, it can be combined with -x.
constexpr const char* kTuneList = "OMPI_MCA_mca_base_env_list_internal";

struct ListSetting {
  std::string list;
  std::string delimiter;
};

// From the environment, or else from Open MPI's files.
ListSetting list_setting(const Surroundings& surroundings) {
  std::string said;
  // NOLINTNEXTLINE(cert-env33-c)
  if (FILE* const output =
          popen("timeout 10 ompi_info --parsable --level 9 --param mca base </dev/null 2>/dev/null", "re")) {
    for (int letter = 0; (letter = std::fgetc(output)) != EOF;) said += static_cast<char>(letter);
    pclose(output);
  }
  const auto value_of = [&](const std::string& name, const char* fallback) {
    const std::string lead = ':' + name + ":value:";
    const size_t at = said.find(lead);
    std::string value =
        at == std::string::npos ? "" : said.substr(at, said.find('\n', at) - at).substr(lead.size());
    if (value.find(':') != std::string::npos)
      value = value.substr(1, value.size() - 2);  // It is then quoted.
    return surroundings.text(("OMPI_MCA_" + name).c_str(), value.empty() ? fallback : value.c_str());
  };
  return {value_of("mca_base_env_list", ""), value_of("mca_base_env_list_delimiter", ";")};
}

// Without its comments. Empty for a program, or any other large or binary file.
std::string script_at(const std::string& path) {
  constexpr uintmax_t kMostScriptBytes = 1 << 20;
  if (std::error_code none; std::filesystem::file_size(path, none) > kMostScriptBytes) return "";
  std::string text;
  std::ifstream file(path);
  for (std::string line; std::getline(file >> std::ws, line);)
    text += line.starts_with('#') ? "" : line + '\n';
  return text.find('\0') == std::string::npos ? text : "";
}

// A tune file that is not there yet, or whose name the script computes, may.
bool may_have_variables(const std::string& tune_file) {
  const std::string text = script_at(tune_file);
  return text.empty() || text.find("-x") != std::string::npos;
}

// Other programs have an option --tune too, so it counts only after a launcher in the same command.
bool gives_a_list(const std::string& text) {
  std::istringstream lines(text);
  bool is_launch = false;
  for (std::string line; std::getline(lines, line); is_launch &= line.ends_with('\\')) {
    std::istringstream words(line);
    for (std::string word; words >> word && !word.starts_with('#');) {
      const auto has = [&](const char* name) { return strcasestr(word.c_str(), name) != nullptr; };
      is_launch |= has("mpirun") || has("mpiexec") || has("orterun");
      if (has("mca_base_env_list") || has("mca_base_envar_file_prefix")) return true;
      if (is_launch && (word == "-tune" || word == "--tune") && words >> word && may_have_variables(word))
        return true;
      is_launch &= word.find_first_of(";|&") == std::string::npos;
    }
  }
  return false;
}

}  // namespace

std::map<std::string, std::string> open_mpi_4_forwarding(const std::vector<std::string>& names,
                                                         const Surroundings& surroundings,
                                                         const std::vector<std::string>& command) {
  std::string text = fmt::to_string(fmt::join(command, " "));
  for (const std::string& word : command) text += '\n' + script_at(word);
  if (gives_a_list(text) || surroundings.has_any({"OMPI_MCA_mca_base_envar_file_prefix"})) return {};
  const auto [list, delimiter] = list_setting(surroundings);
  if (list.empty()) return {{kTuneList, fmt::to_string(fmt::join(names, ";"))}};
  return {{kUsersList, fmt::format("{}{}{}", list, delimiter, fmt::join(names, delimiter))}};
}

}  // namespace tp
