{{ config(materialized='table', indexes=[{'columns': ['name'], 'unique': true}]) }}

select name, sum(amount) as amount from {{ ref('priced_sale') }} group by name
