"""A bank's tables: the schema, readers, the scaling, the index and checks."""
