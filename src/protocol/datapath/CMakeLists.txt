tidegate_component(datapath LINK tidegate_packet tidegate_policy absl::function_ref)
