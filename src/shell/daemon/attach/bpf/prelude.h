#pragma once

// Lets the daemon's own headers compile for BPF. It must come before any other.

#include <type_traits>

// System headers declare things with these, which BPF lacks. The program uses none of those things.
#define thread_local
#define __thread
#define __builtin_ia32_pause()
#define _GLIBCXX_IOSTREAM  // It would add a constructor that runs at start-up.

// Clang has atomic exchanges for BPF, but no atomic loads and stores, of which <atomic> is made. On x86 a
// plain load acquires and a plain store releases. Elsewhere an exchange on the stack serves as a fence.
namespace tidegate::bpf {

inline void fence(int order) {
  if (order == __ATOMIC_RELAXED) return;
#ifndef __x86_64__
  unsigned long word = 0;
  unsigned long value = 0;
  asm volatile("%0 = xchg_64(%1 + 0, %0)" : "+r"(value) : "r"(&word) : "memory");
#endif
  asm volatile("" ::: "memory");
}

template <unsigned long kBytes>
using Bits = std::conditional_t<kBytes <= 2, std::conditional_t<kBytes == 1, unsigned char, unsigned short>,
                                std::conditional_t<kBytes == 4, unsigned, unsigned long>>;

template <typename Value>
Value load(const volatile Value* from, int order) {
  const Bits<sizeof(Value)> bits = *reinterpret_cast<const volatile Bits<sizeof(Value)>*>(from);
  fence(order);
  return __builtin_bit_cast(Value, bits);
}

// It only releases. Where a later load must not overtake a store, the program uses an exchange.
template <typename Value>
void store(volatile Value* to, Value value, int order) {
  fence(order);
  *reinterpret_cast<volatile Bits<sizeof(Value)>*>(to) = __builtin_bit_cast(Bits<sizeof(Value)>, value);
}

}  // namespace tidegate::bpf

#define __atomic_load_n(from, order) tidegate::bpf::load(from, order)
#define __atomic_load(from, result, order) (*(result) = tidegate::bpf::load(from, order))
#define __atomic_store_n(to, value, order) tidegate::bpf::store(to, value, order)
#define __atomic_store(to, value, order) tidegate::bpf::store(to, *(value), order)

// See packet/shared_word.h. They are defined in look_up.h.
namespace tidegate {

template <typename Word>
[[nodiscard]] Word observe(const Word& word);
[[nodiscard]] inline bool may_go_on(unsigned rounds, unsigned most_in_kernel);
template <typename Table>
[[nodiscard]] unsigned probe(const Table& table, typename Table::Key key);

}  // namespace tidegate
