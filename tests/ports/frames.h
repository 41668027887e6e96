#pragma once

#include <array>
#include <cstring>
#include <string>
#include <vector>

#include "ports/frame_pool.h"

namespace tidegate::ports {

inline constexpr std::size_t kTestBuffers = 256;

inline FramePool make_pool() {
  return {SharedRegion::make(kTestBuffers * FramePool::kBufferBytes).value(), 0};
}

// No part of one is like a part of another that has a different size.
inline std::string text_of_size(std::size_t size) {
  std::string text;
  while (text.size() < size) text += std::to_string(size) + ':' + std::to_string(text.size()) + ' ';
  return text.substr(0, size);
}

inline Frame frame_of(const std::string& text, FramePool& pool) {
  const Frame frame{.bytes = pool.take(), .size = text.size()};
  std::memcpy(frame.bytes, text.data(), text.size());
  return frame;
}

// Calls `receive` once, and frees the frames.
std::vector<std::string> texts_from(FramePool& pool, const auto& receive) {
  std::array<Frame, 64> room{};
  const std::span frames = std::span(room).first(receive(std::span<Frame>(room)));
  std::vector<std::string> texts;
  for (const Frame& frame : frames) {
    texts.emplace_back(static_cast<const char*>(frame.bytes), std::min(frame.size, FramePool::kBufferBytes));
    texts.back().resize(frame.size);
  }
  pool.give(frames);
  return texts;
}

}  // namespace tidegate::ports
