import pytest

from fallowmere.generator import GeneratorSettings, generate_data


@pytest.fixture(scope="session")
def data_directory(tmp_path_factory):
    """Six small banks. Tests must not change them."""
    directory = tmp_path_factory.mktemp("cluster") / "data"
    generate_data(directory, GeneratorSettings(bank_count=6, min_rows=500, trusted_rows=500, test_frauds=5))
    return directory
