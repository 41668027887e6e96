tidegate_component(police LINK tidegate_base absl::function_ref)
