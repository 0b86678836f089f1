"""Errors that are reported to the user without a traceback."""

INPUT_ERROR_EXIT_CODE = 2
"""The exit code of a node that a restart does not help. click uses the same for a usage error."""


class FallowmereError(Exception):
    """A failure whose message names the cause and is complete without a traceback."""


class InputError(FallowmereError):
    """A data file, configuration value or argument is invalid."""


class SettingError(InputError, ValueError):
    """A field of a struct is invalid. msgspec adds the field's path to a `ValueError` while it decodes."""
