{% snapshot product_history %}
{{ config(target_schema='mart', unique_key='name', strategy='check', check_cols=['amount']) }}

select * from {{ ref('product_total') }}
{% endsnapshot %}
