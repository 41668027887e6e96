tidegate_component(packet LINK tidegate_base absl::hash)
