tidegate_component(base LINK fmt::fmt absl::strings absl::statusor absl::flat_hash_map absl::flat_hash_set absl::btree absl::inlined_vector)
