"""The main job with banks of 2M to 80M rows, which are spread over several machines."""
