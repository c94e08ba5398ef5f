// Plays transcripts, and compares what happens with what each file says.
#include <CLI/CLI.hpp>
#include <fstream>

#include "story.hpp"

namespace tickgrid::transcript {
namespace {

using Lines = std::vector<std::string>;

/// Stands between a step's commands and its output, which ends at the next empty line.
const std::string kDivider = "----";
constexpr std::size_t kLinesBeforeFailure = 40;

struct Options {
  bool rewrite = false;
  bool all = false;
};

void print(std::span<const std::string> lines) {
  for (const std::string& line : lines) fmt::print("    {}\n", line);
}

class Player {
 public:
  Player(const std::filesystem::path& path, Options options)
      : path_(path), options_(options), story_(path.parent_path()) {
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) text_.push_back(line);
  }

  /// Returns whether the story's checks hold, and its output is as written or has been rewritten.
  bool play() {
    try {
      while (at_ < text_.size()) play_step();
      story_.conclude();
    } catch (const std::exception& error) {
      const Lines lines = story_.all();
      print(std::span(lines).last(options_.all ? lines.size() : std::min(lines.size(), kLinesBeforeFailure)));
      fmt::print("{}:{}: {}: {}\n", path_.string(), std::min(at_ + 1, text_.size()),
                 at_ < text_.size() ? text_[at_] : "at the end", error.what());
      return false;
    }
    if (rewritten_ == text_) return true;
    if (!options_.rewrite) return false;
    std::ofstream file(path_);
    for (const std::string& line : rewritten_) file << line << '\n';
    fmt::print("{}: rewritten\n", path_.string());
    return file.flush().good();
  }

 private:
  bool in_paragraph() const { return at_ < text_.size() && !text_[at_].empty(); }

  void play_step() {
    for (; in_paragraph() && text_[at_] != kDivider; ++at_) {
      rewritten_.push_back(text_[at_]);
      if (!text_[at_].starts_with('#')) story_.obey(text_[at_]);
    }
    const std::size_t divider_at = at_;
    Lines written;
    for (; in_paragraph(); ++at_) written.push_back(text_[at_]);
    Lines happened = story_.shown();
    if (!happened.empty()) happened.insert(happened.begin(), kDivider);

    if (options_.all) print(story_.all());
    if (happened != written && !options_.rewrite) {
      fmt::print("{}:{}: the transcript says\n", path_.string(), divider_at + 1);
      print(written);
      fmt::print("but this happens (if it should, use --rewrite)\n");
      print(happened);
    }
    rewritten_.insert(rewritten_.end(), happened.begin(), happened.end());
    if (at_ < text_.size()) rewritten_.push_back(text_[at_++]);
    story_.end_step();
  }

  std::filesystem::path path_;
  Options options_;
  Story story_;
  Lines text_;
  Lines rewritten_;
  std::size_t at_ = 0;
};

}  // namespace
}  // namespace tickgrid::transcript

int main(int argc, char** argv) try {
  using namespace tickgrid::transcript;

  Options options;
  std::vector<std::string> files;
  CLI::App app("Plays transcripts on the protocol's state machines. See tests/transcripts/README.md.");
  app.add_option("files", files, "The transcripts")->required()->check(CLI::ExistingFile);
  // These save typing and show causes; neither gain was measured. They are off since the first changes the tests and
  // the second is long. Turn them on after a change to the protocol, and to write a story (journal/transcripts.md).
  app.add_flag("--rewrite", options.rewrite, "Write what happens into each file whose checks hold");
  app.add_flag("--all", options.all, "Print every event and effect, with its time and details");
  CLI11_PARSE(app, argc, argv);

  bool passed = true;
  for (const std::string& file : files) passed &= Player(file, options).play();
  return passed ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
